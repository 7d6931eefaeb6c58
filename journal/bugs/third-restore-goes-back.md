# After a repeated restore, one elsewhere put the counters back

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The epoch fell from 43,232 to 36,094, or from 63,072,000 after a restore with a slow clock.
- **Cause:** Each archive at hand added a margin, which lifted the log above the level that a machine with no archive
  uses.
- **Fix:** An archive adds nothing where the level passes all that it can have reached. A backup records when it was
  taken, and a clock over an hour behind that is refused. [So are recoveries](wrong-clock-orders-histories.md).
- **Test:** `test_repeats_do_not_lift_the_counters_above_a_later_restore_elsewhere` and
  `test_a_restore_is_refused_by_a_clock_that_is_hours_behind_the_backup` in `tests/cluster/test_lineage.py`.
