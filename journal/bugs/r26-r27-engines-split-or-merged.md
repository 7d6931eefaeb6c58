# One vehicle is several incidents, and two saws are one (open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** On `saws` 1400 to 1403 of both generators, 5 of 188 saws are several incidents, and 2 are never located.
  On `sky` 8001 to 8020, so are 54 of 406 engines that move, and 29 of the second generator's 186 are never located. `saws`
  1300 has 0.45% ghosts, which is within the limit. On a hand-made site, two saws are each located in 1 of 6 trials at 60 m
  apart, 3 at 80 m, 5 at 100 m and all at 150 m. A saw that four arrays hear was found in all six.
- **Cause.** A faint vehicle goes unheard for 30 to 70 s, two vehicles meet, or its first line is a vague bang that joins a
  neighbour. The directions to two near saws differ by less than their errors.
- **Fix.** None beyond [the earlier rules](../one-source-one-incident.md). We replayed the naming of 14 worlds with a longer
  wait for a vehicle. With 30 s, 26 of 150 were split and 8 incidents held two. With 60 s those were 25 and 9, with 60 s and
  700 m 24 and 12, and with 90 s and 900 m 25 and 18. A merge hides an alert, so the wait stays. Near saws were not tried
  again: [their bearings scatter no more than one saw's](../crowds-and-vague-runs.md).
- **Test.** Expected to fail: `tests/site/test_grouping.py`,
  `test_a_vehicle_that_was_out_of_hearing_for_a_minute_carries_on_its_incident`, and `tests/locate/test_shortfalls.py`,
  `test_two_saws_60_m_apart_are_each_located`.

## An ellipse for two close saws

An array that hears two saws points at each in turn. Its path's error drops out of that jump, so the evidence adds up from slot to slot, which a misfit's does not.
A run now keeps those odds on its extent (`learn_extent`). Cells are from 25 pairs on the hand-made site, before and after.

| Apart | Lines that hold neither | that hold both | Semi-major | Lines |
|---|---|---|---|---|
| One saw | 0, 0 | | 25, 25 m | 175, 175 |
| 40 m | 0, 0 | 76, 95% | 27, 39 m | 175, 168 |
| 60 m | 13.8, 1.6% | 32, 67% | 32, 41 m | 196, 123 |
| 80 m | 9.3%, 0 | 26, 17% | 35, 30 m | 268, 156 |
| 100 m | 2.1%, 0 | 9, 2% | 29, 28 m | 331, 288 |

So few pairs scatter widely: on 80 others at 60 m, 4.7% held neither before and 0.2% after, and 25% and 56% held both.
A widened run is often vague, and so has a line only every 30 s. Taking all of a direction's variance for new in each report, and not half, left 7.4% at 60 m.
On `saws` 54101 of both generators, misses, ghosts and recall did not change, and runs' ellipses grew by 2 and 4%.
The two saws are still one incident, and no split was built. The test is `test_the_lines_of_two_close_saws_hold_at_least_one_of_them`.

## A vehicle that is out of hearing

One vehicle goes unheard for a minute, and is heard again 600 m on. Or it stops, and a second starts there a minute later. Reports carry nothing of an engine's own, so both give the same ones.
Two incidents hide no alert in either history.
