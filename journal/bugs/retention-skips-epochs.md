# Retention could delete a short-lived state of a large map

- **Found by:** A reading of retention (by a model).
- **How it showed:** With 9,000 arrays, an epoch that had the map 40 m away was deleted, so its events could not be
  restated.
- **Cause:** Above 2,000 arrays, only some epochs of each run were compared with the last that is kept.
- **Fix:** Every epoch is compared. That is done on the thread of chores, and a site of districts needs no comparing.
- **Test:** `test_a_state_of_a_large_map_that_lasted_for_one_epoch_is_kept` in `tests/cluster/test_retention.py`.
