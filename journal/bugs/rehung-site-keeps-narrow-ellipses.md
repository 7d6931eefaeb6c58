# A map from ties kept narrow ellipses when all its arrays were rehung

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** All arrays were rehung 20 m to the east, and 42 of 43 later ellipses missed.
- **Cause:** Each new station took its old tie at full strength, with no shared error.
- **Fix:** `tied/tie_doubts.py` applies the rule of the map from sounds. A site that is rehung on its own spots looks the same, so it too has ellipses of 55 m in place of 13 m, until it gets new ties. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_a_site_that_was_rehung_is_widened_until_new_ties_bear_it_out`, in `tests/calibrate/test_tied_shared_errors.py`
