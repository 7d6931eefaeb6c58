# A revoked token worked on a node that had been paused

- **Found by** an independent test of the API (by a model).
- **How it showed.** Five of five revoked admin tokens read the ties, and issued a new admin token, on a node that resumed
  after 3 s.
- **Cause.** A known token was judged once, by the node's own stale ledger, before the barrier.
- **Fix.** `Call.serve` reads the body, catches up, and judges the token again, and once more after a read. Changes and
  reports name their token, and the ledger voids them. See [guarded-records.md](../guarded-records.md).
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_node_that_has_missed_a_revocation_does_not_answer_its_token`, and
  the two tests of what is on its way.
