# Connections that sent nothing could use up a node's files

- **Found by** an independent stress test (by a model).
- **How it showed.** Such a connection needed no token, and was still open after 130 s.
- **Cause.** Only aiohttp's keep-alive limit of an hour applied, and nothing bounded their number.
- **Fix.** The node accepts connections itself. It closes one with no request after 30 s, keeps an eighth of its files for
  its own use, and at the limit closes the longest idle. A shorter keep-alive lost: a radio server whose request meets the
  close does not send it again.
- **Test.** `tests/cluster/test_connections.py`.
