# A node that was paused through a recovery gave old answers, and accepted a revoked token

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** As it resumed, a worker answered three reads from the replaced history.
- **Cause:** Only reads and watches were checked against the log's stamp. The empty write of a read barrier succeeded on the
  new cluster, whose small revision passed for a position that the node had long applied. Records and trims could reach the
  new log in the same way.
- **Fix:** A write goes only over a connection that has shown the stamp. A connection ends with etcd's process, so it cannot
  lead to another cluster. The node has nearly always read over it already, so this seldom costs a round trip.
- **Options that lost:** The cluster's id in a write's answer shows the mistake only after the write has landed. A
  transaction that compares the stamp would make a member with a damaged stamp skip records.
- **Test:** `test_nothing_is_written_to_a_cluster_that_has_replaced_this_one` in `tests/store/test_etcd_quorum.py`.
