# A node that returned to a broker's backlog never stored an uplink again

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** With 900 uplinks kept for it and a link of 512 kbit/s, it connected every 11 s and stored none.
- **Cause.** It read no message until its subscription was answered, which a broker does after all that it has kept. After 10
  s it gave up, and threw away what had come.
- **Fix.** Messages are read from the moment of connecting.
- **Test.** `tests/connectors/test_uplinks.py`: `test_uplinks_that_come_before_the_subscription_is_answered_are_stored`.
