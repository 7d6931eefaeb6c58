# One tie at 0,0 crashed a surveyed site's calibrator for good

- **Found by:** An independent stress test (by a model).
- **How it showed:** In Guatemala the calibrator died at every start. Elsewhere the tie was listed as in use.
- **Cause:** Every tie was projected, and the projection is infinite 90° from its origin.
- **Fix:** Before projecting, a tie is set aside and named if it has no two others within 10 km, or is over 300 km from
  the site's middle.
- **Test:** `test_a_tie_far_from_the_survey_is_set_aside_and_the_rest_are_used` in `tests/calibrate/test_survey_map.py`.
