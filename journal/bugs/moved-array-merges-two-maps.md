# One array that had been carried to another map's ground joined the two maps

- **Found by:** A test of redeployments, written while fixing [the history of one](redeployment-rewrites-history.md) (by a model).
- **How it showed:** Half of a site was put down 3 km away. An array that was not yet known to have moved gave an
  alignment, and the frames were merged. That moved the old map with its sounds. In one world of eight, 15 arrays
  were left kilometres out.
- **Cause:** One array's score was enough for an alignment.
- **Fix:** If no second array bears the alignment out, and the one has stopped hearing its own frame's sounds or
  several others have left that frame, its placement is ended instead. Judging only by the time of its last sound was
  tried first, and failed: chance matches renew that time. In twelve worlds no frames were then joined wrongly.
- **Test:** `test_a_whole_site_that_is_put_down_elsewhere_keeps_its_old_map_and_gets_a_new_one[True]` in
  `tests/calibrate/test_moves.py`.
