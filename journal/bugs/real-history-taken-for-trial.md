# A history that a slow clock began was taken for a trial

- **Found by** An independent test of the fixes to restores (by a model).
- **How it showed.** A second restore of the same backup revived a revoked token and dropped a withdrawal.
- **Cause.** Its generation was earlier than its own source's last service, which is how a trial is known.
- **Fix.** A generation is never earlier than that.
- **Test.** `test_a_history_that_a_slow_clock_began_is_no_trial_of_its_own_backup` in `tests/cluster/test_other_machines.py`.
