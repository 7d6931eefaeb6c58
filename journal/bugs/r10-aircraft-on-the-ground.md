# Thunder and helicopters were put on the ground (partly open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** In release 0.4.0, 19 of 80 runs of `sky` had a line from the sky that missed, by up to kilometres. After
  [the rules for the sky](../sky.md), seeds 8001 to 8020 of both generators have none. Of 30 new seeds of the second
  generator (12001 on), one has one: three reports, 2.4 km out, later retracted. Their 98 lines of thunder all hold. On a
  hand-made site, 4 of 200 approaches give a line 0.9 to 1.5 km out, which is retracted. And 22 of 200 locators that start
  under a helicopter publish a line that misses, with 11 lines over 500 m out.
- **Cause.** Two reports of an aircraft and a stranger can fit a place on the ground. The guard against that reads the
  neighbours' last 3 s of reports. There are none yet when an aircraft comes into hearing, or when a locator starts.
- **Fix.** Three further rules were built and left out. Making a track under log odds of 9 wait 0.9 s, in a locator's first 2
  s, took the 22 starts to 11 and the far lines to 3. But a saw's chance bangs gather more reports while they wait, and the
  misses of saws' first lines in those seconds rose from 0.8% to 8.8% (4.3% with 1 s). Making every triple with two parallel
  rays wait cured one approach of the four. Also withholding fixes over 60 m and 1.5 sigmas above the ground took the 11
  starts to 6, but cured no far line, and was not tried on hills.
- **Test.** Expected to fail, in `tests/locate/test_sky.py`:
  `test_none_of_200_more_helicopters_gets_a_line_as_it_comes_into_hearing` and
  `test_a_locator_that_starts_under_a_helicopter_seldom_puts_it_far_off`.
