# On a hillside, most ellipses of a map from ties missed

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** On a slope of 19°, with ties that had no heights, 24 of 40 ellipses missed, and more as the map learned.
- **Cause:** Each height was drawn toward 0.9 of its neighbours', and fits in turn could not tilt the whole map. It stayed level, and stretched to suit the slanting paths.
- **Fix:** A joint fit learns the slope and the hills with the stations and sounds. None of 240 then missed, on six seeds. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_ellipses_hold_on_steep_ground_whose_ties_have_no_heights`, in `tests/calibrate/test_tied_shared_errors.py`
