# A lag that grew across the site shifted its shots (fixed but for the first)

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** With slower LoRa rates farther from the gateway, a third of the first day's ellipses missed.
- **Cause:** Lags were taken to be independent. A gradient of lag looks like a shift of the sound, and the map learned that shift as headings.
- **Fix:** The joint fit has a smooth field of lag. Events keep its error until they are located again. The first shot or two in each part of such a site can still miss, which an expected failure in the same file shows. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_lags_that_grow_across_the_site_are_learned_and_outlast_a_restart`, in `tests/calibrate/test_tied_shared_errors.py`
