# A restore could leave no admin

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** After the admin token had been changed, no token could run the restored site.
- **Cause:** Later revocations were kept, and later tokens were not.
- **Fix:** A restore issues an admin token if none would be in force. Device tokens issued since the backup are kept.
- **Test:** `test_tokens_that_were_replaced_since_the_backup_leave_an_admin_and_the_gateways` in
  `tests/cluster/test_restoring.py`.
