# A replica that had served alone kept a history of its own

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The settings were cut to one node, and later put back. That node then served other reports than its
  fellows, for good.
- **Cause.** The single node's log and etcd's gave the same positions to different records, within one generation.
- **Fix.** A node refuses a folder that has followed the other kind of log, and names the recovery that begins a new
  generation.
- **Test.** `test_one_of_several_nodes_goes_on_alone_only_by_a_recovery` and
  `test_a_replica_that_has_served_alone_does_not_rejoin` in `tests/cluster/test_other_machines.py`.
