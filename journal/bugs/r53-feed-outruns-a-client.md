# A client that was behind a busy feed never caught up

- **Found by** the project's own run of a park of 20,000 arrays.
- **How it showed.** A client of the whole feed that began 340 s behind was given 48 s of it in 70 s.
- **Cause.** Each read of the archive gave 200 lines, and a busy node published more than that meanwhile.
- **Fix.** A read is twice as long as the feed grew during the last, up to 4,000 lines. Only growth during the read counts,
  so that thousands of clients that wait their turns, or read slowly, still hold 200 lines each. No park has been run with
  it.
- **Test.** `tests/web/test_feed_stream.py`:
  `test_a_client_that_is_behind_catches_a_feed_that_grows_by_300_lines_during_each_read`. It replaces an expected failure
  that asked only for a gain, and waited for a sixth read which a client that has caught up never makes.
