# A starting node stamped marks with its own wrong clock

- **Found by** an independent check of clients' histories (by a model).
- **How it showed.** For a second before it was ready, a node whose machine was a day fast dated marks and retirements a day
  ahead.
- **Cause.** Only reports waited for the service's clock.
- **Fix.** Every viewer's and admin's call gets 503 until the node has that clock.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_node_does_not_answer_by_its_own_wrong_clock_while_it_starts`.
