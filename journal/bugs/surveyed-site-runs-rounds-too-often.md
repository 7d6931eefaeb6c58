# A busy surveyed site ran full rounds every 1.5 s, not every 8

- **Found by:** A reading of the code (by a model).
- **How it showed:** It was not run.
- **Cause:** `SurveyedCalibrator` was a subclass of `Calibrator`, and each had a `_due_s`.
- **Fix:** It holds a `Calibrator` instead, so each has its own.
- **Test:** `test_attending_to_the_survey_brings_no_round_of_the_calibrator_forward` in
  `tests/calibrate/test_survey_map.py`.
