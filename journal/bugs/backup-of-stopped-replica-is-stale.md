# A backup of a stopped replica was stale

- **Found by:** An independent test of the operator's tools (by a model), and one of the core.
- **How it showed:** It lacked all that the others had acknowledged since, with no warning.
- **Cause:** No other node was considered.
- **Fix:** It is refused unless a majority of the replicas' logs are on this machine, stopped.
- **Test:** `test_a_backup_of_one_stopped_replica_is_refused` in `tests/cluster/test_backups.py`.
