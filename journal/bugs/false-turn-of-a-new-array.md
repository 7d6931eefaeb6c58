# A new array was recorded as turned, though nobody had touched it

- **Found by** an independent test of the page (by a model): a live `fernmoor` 1004 listed "Turned by 53°".
- **To repeat it.** That run's timing was not recorded, and four replays of it showed no turn. `mountains` 52001, of 500 s, showed one of 38°, dated to the array's first report.
- **Cause.** The array's first placement had the right position, but was rolled by 38°. When more sounds showed the right axes, the audit took them for a correction only if they were
  within 20° of the old ones, and otherwise for a turn.
- **Fix.** A young or provisional placement may be corrected by any angle, if no earlier report fits the old axes better (`repair/audit.py`). A real turn has such reports.
- **Test.** `test_a_new_placement_that_faces_far_from_right_is_corrected_and_no_turn_is_recorded` in `tests/calibrate/test_changes.py`.
