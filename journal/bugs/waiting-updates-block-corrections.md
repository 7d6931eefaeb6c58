# Updates that were not due held up corrections

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** With 260 incidents waiting out their gaps, a correction came after 31 s.
- **Cause.** Corrections were taken on only while fewer than 200 debts of any sort were open.
- **Fix.** Only corrections that have not been tried count. A list that a newer epoch overtakes goes on beside the new one,
  so its oldest are reached too.
- **Test.** `tests/connectors/test_outbox.py`: `test_updates_that_wait_their_turn_hold_up_no_correction`.
