# A tie with `accuracy_m` 1e-300 crashed the calibrator

- **Found by:** An independent stress test (by a model).
- **How it showed:** The calibrator failed for as long as the tie was in force.
- **Cause:** Its variance was zero, and its weight infinite.
- **Fix:** No tie counts as better than 1 cm.
- **Test:** `test_a_tie_that_claims_no_error_at_all_is_used_like_any_other` in `tests/calibrate/test_places.py`.
