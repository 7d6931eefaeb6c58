# A trial's backups passed for the real site's newest

- **Found by** An independent test of the backups (by a model).
- **How it showed.** A drill that kept the real site's `[backups]` stored its own beside the real ones, with the latest times. Restoring the newest gave 100 of 200 acknowledged reports, and no warning.
- **Cause.** A restore left `[backups]` out of a trial's new settings, but nothing looked at settings that were there already.
- **Fix.** The schedule does nothing on a trial, and `backup s3://...` refuses one. Refusing to start was the other choice, but a drill needs those settings to reach the store. `restore --real` says when its source is a trial's, since release 0.8.0 may have stored some.
- **Test.** `test_a_trial_stores_nothing_beside_the_real_sites_backups` in `tests/cluster/test_stored_backups.py`.
