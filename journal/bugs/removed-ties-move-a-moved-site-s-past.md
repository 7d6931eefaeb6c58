# Removing a moved site's old ties put its past at the new places

- **Found by:** An independent test of the fix for [removed ties](removed-ties-stay-in-force.md) (by a model). No release had it.
- **How it showed:** Every array was moved 175 m and tied again with `--moved`. When the old ties were removed, all earlier sounds moved with them.
- **Cause:** An array's first tie places all its past. With no array left in place, no sound could bear the move out, so it was taken back.
- **Fix:** A tie that says `moved` is the operator's word that its array was elsewhere before. No move up to its time is taken back (`withdrawn.absorbing`).
- **Left:** Without that word, a real move of the whole site gives the same ties and sounds as a wrong first survey, and is taken for one.
- **Test:** `test_the_past_of_a_site_that_was_moved_whole_outlasts_its_old_ties` in `tests/calibrate/estimator/test_changed_ties.py`.
