# A node that was behind refused reports by a token's former limit

- **Found by** an independent test of the core (by a model).
- **How it showed.** In 4 of 6 tries a node that had been paused for 0.5 s answered 200 with `rejected`, for an array that
  had just been added to the token.
- **Cause.** Reports pass no barrier, and `arrays` and `max_unplaced` were applied before the log as the node last knew them.
  So were radios' uplinks.
- **Fix.** Before a refusal is final the node passes the barrier, reads the token again, and offers those reports once more.
  Uplinks of a token go the same way. A request with a refused array costs one more round trip.
- **Test.** `tests/cluster/test_guarded_writes.py`:
  `test_a_node_that_has_missed_a_wider_limit_does_not_refuse_by_the_old_one`.
