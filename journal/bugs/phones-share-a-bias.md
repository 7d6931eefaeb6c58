# With a fix for every array, the phones' shared bias made ellipses miss (fixed)

- **Found by** a review of the calibration (by a model).
- **How it showed.** With 800 ties that shared a bias of 4 m, 7 to 21% of Fernmoor's ellipses missed, at 6 to 8 m.
- **Cause.** Ties were taken as independent, so 800 of them left the map's place almost no error.
- **Fix.** The ties' part of an ellipse is at least a circle with a sigma of 3 m. On 20 fresh worlds 0.4 to 0.8% miss, at 8.5 to 10.8 m, with the same recall. See [trusting-ties.md](../trusting-ties.md).
- **Test.** `test_ellipses_hold_a_bias_that_all_the_phones_share` in `tests/calibrate/test_georeference.py`.
