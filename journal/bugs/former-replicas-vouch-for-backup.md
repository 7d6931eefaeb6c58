# Former replicas' logs made a stopped site's backup pass for whole

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: the `etcd/` of a node that had since become a worker counted toward the majority.
- **Cause:** Every local folder with a Raft log was counted.
- **Fix:** Only those of the newest log's voters are. Counting the settings' replicas [was not enough](backup-trusts-replaced-replicas.md).
- **Test:** `test_only_the_voters_of_the_newest_log_show_that_a_backup_is_whole` in `tests/cluster/test_stopped_replicas.py`.
