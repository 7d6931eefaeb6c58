# A revoked token's feed went on for a quarter of a second

- **Found by** reading the code (by a model).
- **How it showed.** Lines that were committed after a revocation could still be sent.
- **Cause.** Tokens were checked on a timer.
- **Fix.** The hub checks before it writes, whenever a token has changed.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_revoked_stream_gets_no_later_line`.
