# A backup from a machine with a fast clock could not be restored

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Every machine with a right clock refused it for a year.
- **Cause.** The check of the restoring clock trusted the one clock that took the backup.
- **Fix.** It goes by the service's clock, which is the majority's. If that was ahead too, `--trust-clock` goes on.
- **Test.** `test_a_backup_that_a_fast_clock_took_can_be_restored` in `tests/cluster/test_other_machines.py`.
