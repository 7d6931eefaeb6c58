# An incomplete backup silenced the warning about backups

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** `backup --incomplete` of a node that was behind counted as the site's newest backup.
- **Cause:** The node's mark was set after any copy of a sound archive.
- **Fix:** It is set only if the backup has all that was acknowledged.
- **Test:** `test_a_backup_that_may_be_behind_does_not_count_as_the_newest` in `tests/cluster/test_restoring.py`.
