# `ties --clear` ended a survey for good

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** After `--undo`, half of the arrays stayed unplaced, even after a restart.
- **Cause:** With no ties, any map from sounds had "nine in ten" of them, and a takeover was final.
- **Fix:** As in [survey-ends-before-all-arrays-are-out.md](survey-ends-before-all-arrays-are-out.md). Each map gets a
  new name when it returns.
- **Test:** `test_a_survey_that_is_cleared_and_given_again_comes_back_and_no_name_does` in
  `tests/calibrate/test_survey_map.py`.
