# One shot proved the places of arrays that had changed spots

An independent test of answers (by a model) found it. In one world 22 of 24 shots ended about 240 m out, in ellipses of 21 m.
`bench.quiet_conditions` showed that 15% of lines missed if the swap came before the site's first shot.

**Cause.** Arrays that have each moved one spot along nearly fit their old layout. One sound that did so cleared its hearers
of all doubt. The others were then set aside, and placed again round those, so half the map was shifted. Arrays that no sound
had ever borne out were never doubted. Nor was a fix widened for its misfit, since its arrays' ties had once been tested.

**Fix.** When rebooted arrays are set aside because few of them fit at all, the rehung arrays that under three spots have fitted
go with them. An array whose heading is in doubt is provisional again.

**Tried and removed.** Judging every burst of such arrays made a round of moves by 25 m cost 24 of 39 shots, against 1, as a second
independent test found. Judging the arrays of a round before their first sound took early swaps from 18% of misses to 2%. But it
withheld lessons after honest rounds, where misses rose from 1 to 15 in one world and from 5 to 8 in another.

**Open.** After a swap before the first shot, about 3% of the lines miss.

**Tests.** `test_one_shot_does_not_prove_the_places_of_arrays_that_were_rehung` and
`test_the_first_shots_after_arrays_changed_spots_are_not_misplaced`. The case `swapped` in `tests/site/test_quiet_faults.py` now passes too.

**Second fix.** Arrays are now [matched with ties](../matching-arrays-with-ties.md) from raw bursts (`tests/calibrate/test_tie_matching.py`). After an early swap, 2% of the bench's
lines miss, where 15% did. The first shot's first lines still can. Rebooted arrays whose bursts were all too doubtful to teach are now set aside with their fellows.

The figures above are from seeds that were used for tuning. On fresh seeds 5100 to 5102, with the swap before the first shot, 12.7% of 173 lines missed. That had two causes: a [veto](crews-route-passes-for-two-row-slip.md) and a [lesson that hid its misfit](lesson-hides-its-own-misfit.md).
