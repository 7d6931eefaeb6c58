# A move that was still to come kept the map from sounds out

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** In a replay whose ties recorded three moves at its end, the survey's map stayed in force throughout, and
  all 25 shots among untied arrays were lost. It came with [resurvey-ignored](resurvey-ignored.md), and was never released.
- **Cause.** A move counted as unheard before it had happened.
- **Fix.** Only past moves count.
- **Test.** `tests/calibrate/test_survey_map.py`: `test_a_move_that_is_still_to_come_does_not_bring_the_survey_back`.
