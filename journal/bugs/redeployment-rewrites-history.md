# After a redeployment, history moved the earlier sounds to the new site

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** With the new ties, all 328 earlier shots were given 3 km away.
- **Cause:** The checker deleted placements that it could not mend. Their successors began at minus infinity, and
  restating paired each placement with its array's nearest in time.
- **Fix:** Such placements are ended and still published, with their frame and their ties. A successor and its clock
  begin no sooner than the array was last heard. Restating pairs only placements that began together, or of which one
  spans the other. History that 0.4.0 has already moved cannot be told from a corrected map, and stays moved. See
  [ended-placements.md](../ended-placements.md).
- **Test:** `test_a_whole_site_that_is_put_down_elsewhere_keeps_its_old_map_and_gets_a_new_one` in
  `tests/calibrate/test_moves.py`, and `test_sounds_stay_where_they_were_when_their_arrays_begin_anew_elsewhere` in
  `tests/web/test_restated_history.py`.
