# One shot proved the places of arrays that had changed spots

An independent test of answers (by a model) found it. In one world 22 of 24 shots ended about 240 m out, in ellipses of 21 m.
`bench.quiet_conditions` showed that 15% of lines missed if the swap came before the site's first shot.

**Cause.** Arrays that have each moved one spot along nearly fit their old layout. One sound that did so cleared its hearers
of all doubt. The others were then set aside, and placed again round those, so half the map was shifted. Arrays that no sound
had ever borne out were never doubted. Nor was a fix widened for its misfit, since its arrays' ties had once been tested.

**Fix.** An array that was rehung stays in doubt until three spots fit it. So does one that rebooted before its first sound, if
its fellows rebooted one after another and not together. An array whose heading is in doubt is provisional again. That world
now ends with 1 miss of 24, by 26 m. Six worlds with an early swap went from 82 misses in 457 lines to 12 in 523.

**Cost.** After an honest early round, a sound whose times misfit teaches nothing, so hard sites learn more slowly. In two worlds
each, level ground had no miss, mountains went from 5 to 8, and far radios from 17 to 21, with two shots unlocated.

**Open.** A line of five or six reports can fit the shifted layout too well to be widened, until the second burst.

**Tests.** `test_one_shot_does_not_prove_the_places_of_arrays_that_were_rehung` and
`test_the_first_shots_after_arrays_changed_spots_are_not_misplaced`. The expected failure is `swapped` in `tests/site/test_quiet_faults.py`.
