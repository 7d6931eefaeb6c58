# Two nodes that were cut off together acknowledged uplinks that no replica had

- **Found by:** An independent test of the connectors on five nodes (by a model).
- **How it showed:** Two nodes lost the site, but not the broker. For up to 20 s some uplinks went only to them. Those came once the two were back, but were lost if both machines were.
- **Cause:** A copy on any second disk let a node acknowledge an uplink at QoS 1, and the two copied to each other.
- **Fix:** A node acknowledges what the log lacks only if it has just reached most of the nodes, or most of the replicas. Otherwise it withholds, as one that is alone already did.
  On five real nodes, with two cut off for 11 s and then killed, 31 of 400 uplinks were lost before, and none after.
- **Options that lost:** Asking for most of the replicas would put every node on its spare connection whenever the log has no majority. Asking for a copy on one replica would leave the loss for a pair with a replica in it.
  Remembering the answer for some seconds would leave the loss for those seconds.
- **Cost:** None on three nodes, or while the log takes uplinks within 0.1 s. Otherwise each batch of copies is followed by one small request to each node that makes up the majority.
  A minority that is all that is left of a site now relies on its spare connections, as one node did.
- **Left:** A webhook has no broker to keep a copy, so its 202 from such a pair still rests on their two disks.
- **Test:** `test_nodes_that_are_cut_off_together_leave_a_copy_with_the_broker` in `tests/connectors/test_uplink_copies.py`.
