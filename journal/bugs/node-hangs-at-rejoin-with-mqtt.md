# A node with a broker could hang for ever when it rebuilt its service

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** The port accepted connections, nothing answered, and SIGTERM was ignored.
- **Cause:** aiomqtt can swallow a cancellation that comes together with the broker's answer. The node cancelled once,
  and waited with no limit.
- **Fix:** A rebuild does not touch the subscriptions. At a stop each is cancelled until it ends, and waited for at most
  1 s.
- **Test:** `test_a_subscription_ends_even_if_its_library_swallows_a_cancellation` in
  `tests/connectors/test_uplinks.py`.
