# On the way from three nodes to one, a backup of a replica that was behind passed for whole

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** After the settings were edited, and before `recover`, a backup exited 0 with 16 of 160 acknowledged reports.
- **Cause.** Any folder counted as a single node's if the settings had one node.
- **Fix.** The folder decides, by the test with which the node refuses to start. The backup is refused, unless it is `--incomplete`.
- **Test.** `test_a_replica_that_the_settings_now_list_alone_does_not_show_that_a_backup_is_whole` in `tests/cluster/test_stopped_replicas.py`.
