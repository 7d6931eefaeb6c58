# Send stored nothing, on a mark whose first try had landed

- **Found by** an independent test of the clients (by a model).
- **How it showed.** A's Confirmed was stored but its answer was lost. B marked it False. A was asked, and tapped Send. The
  banner went, and the shot stayed hidden.
- **Cause.** Send kept the mark's key, so the node gave the first try's receipt.
- **Fix.** Send is a new choice, and takes a new key. The banner still calls the first try not saved, though it is in the
  history.
- **Test.** `tests/web/test_map_page_truth.py`: `test_send_puts_a_verdict_in_force_though_its_first_try_had_landed`.
