# A trial that was kept as the real site changed the evidence key in silence

- **Found by** An independent test of the fixes to backups (by a model).
- **How it showed.** After a trial from the store was restored with `--real` in the real folder, the published key was neither in force nor listed as replaced.
- **Cause.** A trial with no `--keys` cannot open the evidence key, and makes its own. A restore took the real history's key only if its source had none.
- **Fix.** The real history's key takes the place of a trial's, unless the trial has replaced it.
- **Test.** `test_a_trial_that_is_kept_signs_with_the_real_sites_key_unless_it_replaced_that` in `tests/cluster/test_backup_secrets.py`.
