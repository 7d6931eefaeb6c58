# With no majority a node held only 65,535 uplinks at QoS 1

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** 66,535 of 90,000 were stored. At QoS 0 all were.
- **Cause:** A message was acknowledged only once the log had it, and MQTT allows 65,535 unacknowledged. The broker
  dropped what its queue could not take.
- **Fix:** A message is acknowledged once the log or the node's disk has it.
- **Test:** `test_more_uplinks_are_held_than_the_broker_may_send_unacknowledged` in `tests/connectors/test_uplinks.py`.
