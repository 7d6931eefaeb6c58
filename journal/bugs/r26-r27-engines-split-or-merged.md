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
