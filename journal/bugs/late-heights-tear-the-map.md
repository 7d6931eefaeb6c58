# Ties with heights, added to ties without, tore the map

- **Found by:** An independent test of a quiet site's answers (by a model).
- **How it showed:** Half the arrays stood near 0 m and half at 1,800 m, and shots on the seam were doubled.
- **Cause:** Stations that were carried over kept their arbitrary level.
- **Fix:** New altitudes lift the kept stations and their sounds, and a new station with none starts level with its nearest neighbour. See [the design](../errors-a-whole-map-shares.md).
- **Test:** `test_heights_that_come_later_lift_the_whole_map`, in `tests/calibrate/test_tied_shared_errors.py`
