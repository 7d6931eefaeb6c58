# A trial in a yard kept the forest from calibrating

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** After five minutes in a yard 30 m wide, 42 arrays located none of 1,800 sounds in the forest. Under
  the same names they were `calibrated` on a map 32 m wide.
- **Cause:** The half range was learned from the hearers' mean range, which measures the site when every array hears
  everything. And a linked frame was laid over a known one at any scale.
- **Fix:** A frame far smaller than earshot teaches no range, unless sounds fade within it. An overlay may stretch
  by 7%, and misfit by a tenth of the map. All 1,799 sounds are located.
- **Test:** `test_a_trial_in_a_yard_does_not_keep_the_forest_from_calibrating` in
  `tests/calibrate/test_map_evidence.py`.
