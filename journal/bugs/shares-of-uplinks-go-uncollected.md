# Nodes that were cut off kept a share of the uplinks, and a loss among the shares was not reported

- **Found by:** An independent test of the connectors on five nodes (by a model).
- **How it showed:** With two nodes cut off from the site, but not from the broker, a sixth of the uplinks were missing for as long as that lasted. So they were with one node dead and the first node off the broker,
  until the queues overflowed. With two nodes down, 667 of 7,060 were dropped by the broker, and no problem said so.
- **Causes:** Only dead nodes were thought of, and a living one takes its session back. The collector was the first ready node, connected or not. A full queue counted only if every node had one, though one in each group is enough.
- **Fix:** The collector is the first ready node that reaches the broker. While each group has a node that cannot store its share, it also takes all uplinks. Full queues are compared by group.
- **Options that lost:** Having every node take all uplinks whenever any node is down would triple a large site's load at its worst moment, where the other group already has everything.
- **Left:** Uplinks of the first 20 s stay with the nodes that were cut off until they return. With no majority, nobody collects.
- **Tests:** The last two of `tests/connectors/test_brokers_keep_nothing_back.py`, and `test_one_full_queue_in_each_group_loses_uplinks` in `tests/connectors/test_losses_are_shown.py`.
