# Two nodes that held one uplink of a revoked token made two withdrawals

- **Found by:** A reading of the connectors, in an independent test (by a model).
- **How it showed:** Only in a test. An admin who cancelled one withdrawal would have left the uplink withdrawn.
- **Cause:** Each node withdrew from its own present moment, which is part of a withdrawal's id. A withdrawal that had
  ended also passed for one in force.
- **Fix:** A name that has brought nothing yet is withdrawn from the start of the day, which is the same on each node.
- **Test:** `test_nodes_that_hold_the_same_revoked_uplink_make_the_same_withdrawal`.
