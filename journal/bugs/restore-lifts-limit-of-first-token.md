# A restore lifted the limit of a first token that was newer than the backup

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The token could report for any array again.
- **Cause:** The token was dropped, and the node then added it afresh.
- **Fix:** Device tokens issued since the backup are kept, with their limits.
- **Test:** `test_tokens_that_were_replaced_since_the_backup_leave_an_admin_and_the_gateways` in
  `tests/cluster/test_restoring.py`.
