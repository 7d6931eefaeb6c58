# A fix taken before a moved array's first report untied its site

- **Found by** an independent test of positions and history (by a model).
- **How it showed.** One of two tied arrays was hung 60 m away, and its new fix was taken 10 s before its first heartbeat.
  All three ties were set aside, and 240 earlier sounds lost their latitude.
- **Cause.** A reboot is dated by its first receipt, so the fix seemed to be of the old place.
- **Fix.** A tie that departs from an earlier one of the same place, and is dated after the array's last sound, waits for a
  sound or for two other ties that agree. Holding back every tie that a reboot follows was the other option: a power cut
  would then untie a quiet site of two ties.
- **Test.** `tests/calibrate/test_places.py`: `test_a_fix_taken_before_a_moved_array_reports_leaves_a_site_of_two_ties_tied`.
