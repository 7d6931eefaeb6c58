# A slip in one district of a survey set the silent districts aside too

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a slipped survey](half-slipped-survey-guesses.md), and was in no release.
- **How it showed.** 25 of 80 names had slipped, and the first shots were all among them. Every array became `suspect`, and none of 60 shots among the right rows was located.
- **Cause.** A row beside the run joined it unless it had matched some reports, even if it had made none.
- **Fix.** Only a row with a fair share of reports can join so. 59 or 60 of those shots are located. Four to seven right rows beside the run are still set aside.
- **Test.** `test_right_rows_that_have_heard_little_do_not_join_the_run` in `tests/calibrate/test_slips.py`.
