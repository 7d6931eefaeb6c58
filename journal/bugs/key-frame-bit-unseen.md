# A flipped bit in `epochs.key_frame` gave a wrong calibration

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** One replica read a difference as a whole calibration, or the reverse, and answered otherwise than the
  rest. No check noticed.
- **Cause.** Only blocks had checksums. The columns beside them had none, and neither had the indexes of events and of report
  times.
- **Fix.** Every such column is also in an SQLite index (`store/mirrors.py`). Epochs, marks and lines are compared with it
  when they are read, and the rest by the whole check. A checksum in a new column or table lost: 0.4.0 may write the same
  file during an upgrade, and would fail at the first or leave the second stale. Damage from before the upgrade is copied
  with the rest.
- **Test.** `test_damage_outside_the_blocks_is_found`.
