# A backup of a killed node lacked its last reports

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** 225 of 1,570 acknowledged reports were missing.
- **Cause:** They were only in the log.
- **Fix:** The rest of the log is applied to the copy: a single node's, or the furthest of a majority of the replicas'.
- **Test:** `test_a_backup_of_a_killed_node_has_what_is_only_in_its_log` in `tests/cluster/test_backups.py`.
