# Corrections and retractions waited for a lull

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** At six incidents a second to a TAK server that takes four, a retraction came after 107 s.
- **Cause.** Openings always went first.
- **Fix.** Half of each round is kept for retractions, corrections and the updates that have waited longest. On a tool that
  is overloaded, openings are later for it.
- **Test.** `tests/connectors/test_outbox.py`: `test_a_retraction_and_a_correction_do_not_wait_for_a_lull`.
