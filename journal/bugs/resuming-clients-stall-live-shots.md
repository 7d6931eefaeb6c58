# Clients that caught up together held up live shots

- **Found by** an independent stress test (by a model).
- **How it showed.** With 4,000 resuming from a minute back, acknowledgements took 10 to 23 s, and shots reached a live
  ranger 12 to 30 s late.
- **Cause.** Each client that was behind sent a batch in every turn of the event loop, so a turn grew with their number.
- **Fix.** Eight catch up at a time, in turn. That also keeps them under the archive's limit on waiting reads. A client that
  is one batch behind waits for one batch of each of the others.
- **Test.** `tests/web/test_feed_stream.py`: `test_clients_that_are_behind_take_turns`.
