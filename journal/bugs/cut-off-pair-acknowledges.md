# Two nodes that are cut off together acknowledge uplinks that no replica has (open)

- **Found by:** An independent test of the connectors on five nodes (by a model).
- **How it shows:** Two nodes that are no replicas lose the site, but not the broker. For up to 20 s some uplinks go only to them. Those come once the two are back, but are lost if both machines are.
- **Cause:** A copy on any second disk lets a node acknowledge an uplink at QoS 1, and the two copy to each other.
- **Why it is open:** Both remedies that were considered, by reading, seemed worse.
  Withholding until most replicas answer would put every node on its spare connection, at QoS 0, whenever the log has no majority. The broker's queues would then fill, so a break of that connection would lose uplinks which now wait.
  Withholding until a replica has a copy would leave the same loss for a pair with one replica in it.
- **Test:** `test_two_nodes_that_reach_no_replica_leave_a_copy_with_the_broker` in `tests/connectors/test_uplink_copies.py`, which is expected to fail.
