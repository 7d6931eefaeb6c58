# After a round of battery changes, fixes trusted the old headings

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** All 30 arrays of a quiet site were hung back, turned by 20° (one sigma). Of the next 20 shots'
  ellipses, 24 to 81% missed.
- **Cause:** A rebooted array with a stand-in is used mostly for its directions, and its heading kept the sharp sigma
  from before.
- **Fix:** While it has a stand-in, 20° is added to its heading's sigma and 6° to its tilt's. The sounds that give it a
  clock also measure its heading, and one that has turned gets a new placement on its old spot. Widening alone left 10%
  missing, since arrays got their clocks back with the old headings. Now 2 of 79 miss, and 3 of 79 at 60°. All are
  located. Where no array was turned, the median semi-major of those shots is 21 m, against 18 m.
- **Test:** `test_fixes_hold_while_a_quiet_site_relearns_headings_after_a_round_of_battery_changes` and
  `test_arrays_that_are_all_hung_back_facing_any_way_keep_their_frame` in `tests/calibrate/test_map_evidence.py`.
