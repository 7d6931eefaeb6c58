# After new keys, a restore brought back removed tools

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A former partner's webhook was in the settings again.
- **Cause:** The backup's own folder was known only by its authority.
- **Fix:** It is also known by an archive of the backup's own log.
- **Test:** `test_a_tool_that_was_removed_since_the_backup_stays_removed_and_the_restore_says_so` in
  `tests/cluster/test_backups.py`.
