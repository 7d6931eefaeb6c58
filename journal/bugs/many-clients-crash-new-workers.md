# With over 1,000 feed clients, a restarted core or calibrator crashed for ever

- **Found by** an independent stress test (by a model).
- **How it showed.** None of 12 shots was located in 65 s, and the node looked well.
- **Cause.** The child's socket had a number over 1,023, which `select` cannot take. And a node looked well if a core had
  ever run on it.
- **Fix.** The child uses `poll`. A node with no core for 20 s lists that among its `faults`, and is not `ready` in
  `/v1/nodes`. Its `/readyz` stays 200: if every core fails for one cause, a load balancer must still pass reports in.
- **Test.** `test_a_child_can_wait_on_a_descriptor_with_a_high_number`,
  `test_a_node_whose_core_cannot_start_is_shown_as_failing_and_still_takes_reports`.
