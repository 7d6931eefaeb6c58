# Thunder and helicopters were put on the ground (partly open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** In release 0.4.0, 19 of 80 runs of `sky` had a line from the sky that missed, by up to kilometres. After
  [the rules for the sky](../sky.md), seeds 8001 to 8020 of both generators have none. Of 30 new seeds of the second
  generator (12001 on), one has one: three reports, 2.4 km out, soon retracted. Their 98 lines of thunder all hold. On a
  hand-made site, 22 of 200 locators that started under a helicopter published a line that missed, 11 of them by over 500 m.
- **Cause.** Two reports of an aircraft and a stranger can fit a place on the ground. The guard against that reads the
  neighbours' last 3 s of reports, and a locator that has just started has none.
- **Fix.** For its first 2 s, a track under log odds of 9 waits 0.9 s. That leaves 11 starts with a miss, and 3 lines over
  500 m out. An aircraft's first reports stay open: 4 of 200 approaches give a line 0.9 to 1.5 km out, which is retracted.
  Making every triple with two parallel rays wait, under log odds of 6 or of 9, cured one of the four. Withholding fixes over
  60 m and 1.5 sigmas above the ground took the 11 starts to 6, but none of the far lines, and was left out because it was
  not tried on hills.
- **Test.** `tests/locate/test_sky.py`: `test_a_locator_that_starts_under_a_helicopter_seldom_puts_it_far_off`, and, expected
  to fail, `test_none_of_200_more_helicopters_gets_a_line_as_it_comes_into_hearing`.
