# A request that came as a node became ready was cut off, with a traceback

- **Found by** Independent tests under faults (by models).
- **How it showed.** `Unhandled exception ... TCPTransport closed` in the log.
- **Cause.** A port that changed its application cancelled the connections that it was still setting up, whose requests were
  already being read.
- **Fix.** It lets them finish first.
- **Test.** `test_a_request_that_comes_as_the_application_changes_leaves_no_traceback` in
  `tests/cluster/test_connections.py`.
