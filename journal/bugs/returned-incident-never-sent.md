# An incident that returned while untied was never sent

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** Retracted before its first alert and heard again before there were ties, it did not reach EarthRanger or
  TAK when they came.
- **Cause.** Corrections skipped incidents that the tool had never heard of.
- **Fix.** They open them.
- **Test.** `tests/connectors/test_outbox.py`: `test_a_ghost_that_returns_while_untied_is_sent_once_there_are_ties`.
