# `init` after a restore left the history behind

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The site had the backup's settings and none of its reports.
- **Cause:** The archive lay in `DIR/n1`, and `init` puts data elsewhere.
- **Fix:** New settings are refused if no replica would use that folder. Carrying the archive in the machine's folder
  lost: it would be restored again, silently, after any later loss of the disk.
- **Test:** `test_init_does_not_leave_a_restored_history_behind` in `tests/cluster/test_restoring.py`.
