# After a pause a node was deaf to its broker, and said that it was subscribed

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** Uplinks at QoS 0 were lost for up to 11 s after the node resumed.
- **Cause:** After a socket's error uvloop calls the reader once more. That read got an uplink and not the error, so
  only the keep-alive ended the wait.
- **Fix:** Each connection runs on the standard library's event loop, in a thread of its own.
- **Test:** `test_a_connection_that_is_reset_behind_unread_uplinks_is_noticed` in `tests/connectors/test_uplinks.py`.
