# After a restart, a new frame got the name of a former one

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** `f2` stood for two maps, 3 km apart.
- **Cause:** Numbering was resumed from the frames and regions of the newest epoch, which forgets any that are gone.
- **Fix:** Each epoch stores the highest numbers ever given.
- **Test:** `test_names_of_frames_and_regions_that_are_gone_are_not_given_again_after_a_restart` in
  `tests/calibrate/test_places.py`.
