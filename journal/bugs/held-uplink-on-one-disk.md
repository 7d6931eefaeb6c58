# An uplink that was answered 202 rested on one disk

- **Found by:** A review of what held uplinks can lose (by a model).
- **How it showed:** Two of three nodes ran after a power cut, and waited for the third. One took an uplink and answered
  202. Its disk was then lost, and the uplink with it, though the other node had been in reach throughout.
- **Cause:** Only the log copied anything between nodes, and it needs a majority.
- **Fix:** Once an uplink is on the node's disk, the node gives it to others over their own port, with its age and
  hints. The webhook's answer, and the acknowledgement at QoS 1, wait until those disks have it. A node that reaches
  none answers all the same, and keeps looking.
- **Options that lost:** Copies for every node would multiply the load by the number of nodes just when the log is
  slow, so only as many get one as make up a majority, and they send it to the log up to 10 s later, as a backlog.
  Answering 503 with no peer in reach would lose more, since no radio server sends an uplink again.
- **Cost:** The first answer after a peer falls silent waits up to 3 s for it. Copies can take half of a node's room.
- **Left:** A node that reaches no other has one disk, and [nothing can help that](../one-disk.md).
- **Test:** `tests/connectors/test_uplink_copies.py`, and `tests/cluster/test_held_uplinks.py` on real nodes.

**Since 0.7.0.** At QoS 1 such a node now [leaves the second copy with the broker](../other-brokers.md#a-node-that-is-cut-off).
