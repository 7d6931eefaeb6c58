# The past was read with a line from the other side of a step

- **Found by** the project's test of troubles in any order (seed 323).
- **How it showed.** All clocks stepped back 2.2 s, which was mended. A day and a half later a withdrawal was cancelled. Nine shots from just after the step came back twice, once 2.2 s early.
- **Cause.** `site/backfill/past_calibration.py` gives a vague row the line of any older row that agrees within their errors. By then the error was over 2.2 s,
  so the older rows from both sides of the step agreed, and whichever came last was taken.
- **Fix.** If one of them begins where today's row does, only that is taken.
- **Wrong guess.** That the nearest line is the right one, and that a line which is nearer to another of today's rows is not. After weeks a row is minutes out
  so far back, and nearness means nothing: seeds 1 and 327 then lost 3 and 7 shots.
- **Test.** `test_a_vague_clock_is_not_given_the_older_line_from_the_other_side_of_its_step` in `tests/site/test_past.py`.
