# Nodes that waited for a missing replica took no uplinks

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** After a power cut two nodes ran and waited for the third. They did not subscribe, and answered
  webhooks 503.
- **Cause:** Uplinks were taken only by the full application, which starts once the node has a majority and its vote.
- **Fix:** Subscriptions start with the process. The application that answers while a node waits takes webhooks, from
  the tokens that the node's own archive knows.
- **Test:** `test_a_node_that_waits_for_the_others_takes_uplinks_and_keeps_them_through_a_kill` in
  `tests/cluster/test_held_uplinks.py`.
