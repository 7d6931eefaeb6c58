# Times in whole seconds crashed the calibrator

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** It failed eight to ten times in ten minutes, and held up sound arrays too. One run also raised
  `ValueError` in the aligner.
- **Cause:** Neighbours seemed to hear everything at one moment, so the usual baseline, which the start divides by, was
  zero. In the aligner, an array with two placements was probed twice, and equal scores led `max` on to compare guesses.
- **Fix:** The baseline has a floor, and a cluster with no extent is left out. That alone was worse than the crash:
  three of five worlds then published a wrong map, one with arrays 450 m apart on one spot. So an array with no place
  gets none while its times are whole seconds. With half of the arrays so, the rest then had 0.1 to 0.3% misses, against
  2.4 to 2.6%. Half seconds still give a right map. Only present placements are probed. The array has the refusal
  `whole_seconds`, which is left out during an upgrade, since 0.4.0 fails on one that it does not know. A site with no map has
  no epoch, so the log names the cause too.
- **Test:** `tests/calibrate/test_coarse_times.py`, `test_times_in_whole_seconds_spoil_no_other_frame` in
  `tests/calibrate/test_link_arrays.py`, and `test_two_probes_with_one_score_are_no_fault` in
  `tests/calibrate/test_aligner.py`.
