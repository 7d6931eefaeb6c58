# `Client.send` repeated a batch that could never arrive, and did not say so

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** After 120 s at 256 kbit/s nothing was stored, and nothing was raised or logged.
- **Cause:** The batch had a fixed size, and `send` hid every failure.
- **Fix:** A batch that gets no answer is halved, and one that is quick is doubled again. A stall is logged as a
  warning.
- **Test:** `test_batches_shrink_until_the_link_carries_them_and_the_stall_is_told` in
  `tests/web/test_client_on_slow_links.py`.
