# A node that lost the log as it started hung for good if a recovery then began a new one

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** Beside three ready replicas, it said that it was looking for a majority until it was restarted.
- **Cause:** Only a follower of the log noticed that the cluster had been replaced. The wait for the first majority did not.
- **Fix:** That wait now ends too, and the node starts afresh on the new log.
- **Test:** `test_the_wait_for_a_majority_ends_once_the_cluster_has_been_replaced` in `tests/store/test_etcd_quorum.py`.
