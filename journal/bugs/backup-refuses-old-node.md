# `backup` gave a false reason for refusing an older node

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** It called a ready node of 0.4.0 not ready.
- **Cause:** Earlier releases do not answer the request to catch up.
- **Fix:** Only the message: it names this cause and the way out. The refusal stays, since such a node cannot show
  that its archive is whole.
- **Test:** `test_a_node_that_runs_but_cannot_catch_up_is_not_backed_up_unasked` in `tests/cluster/test_backups.py`.
