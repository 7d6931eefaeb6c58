# A history restored to a node that is no replica was ignored

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The command succeeded, and the replicas founded an empty site.
- **Cause:** Replicas ask only replicas for their origins.
- **Fix:** Both commands refuse such a node, and say how to take its archive to a replica. With no `--name`, a restore
  goes to a replica whose key and address this machine has.
- **Test:** `test_a_node_that_is_no_replica_cannot_begin_a_log` in `tests/cluster/test_restoring.py`.
