# A restore left a site with only an expired admin token

- **Found by** An independent test of the backups (by a model).
- **How it showed.** The lasting admin token had been replaced since the backup, which also had one that had expired. The restore listed that as working and made no new one, so every admin got 401.
- **Cause.** The test for "there is an admin" counted any token that was not revoked.
- **Fix.** Only one that never expires counts, also when other machines' histories are merged. Expired tokens are listed apart, with the command that renews them.
- **Test.** `test_an_admin_token_that_expires_does_not_count_as_the_restored_sites_admin` in `tests/cluster/test_restoring.py`, and `test_a_restore_takes_a_later_admin_from_another_machine_if_only_one_that_expires_would_be_left` in `tests/cluster/test_other_machines.py`.
