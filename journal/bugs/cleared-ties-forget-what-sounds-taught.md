# Clearing the ties and undoing that forgot what sounds had taught

- **Found by:** An independent test of the fix for [removed ties](removed-ties-stay-in-force.md) (by a model). No release had it.
- **How it showed:** After `ties --clear` and `--undo`, arrays that sounds had found moved were back at their ties, 180 m out, and the next ellipses were 100 to 930 m.
- **Cause:** A map with no ties has no origin. Any ties then seemed to move the origin, which begins a map with nothing learned.
- **Fix:** `estimator/retying.py` finds the origin that puts the map at the new ties. If most arrays have always stood at theirs, the map goes on as it is, in a new frame.
  An array that is away from its tie, where no sound has fitted it, starts again from its tie. So clearing the ties still mends a map that a removed file had left in the wrong place.
- **Tests:** `test_what_sounds_taught_outlasts_clearing_the_ties_and_undoing_that` in `tests/calibrate/estimator/test_changed_ties.py`, and the two after it.
