# Under MQTT 3.1.1, uplinks that a full queue dropped went unreported

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** A broker dropped what its queue could not hold for a stopped site, and no problem was listed.
- **Cause:** A full queue is known by its round count, and only the messages that came before the subscription was answered were counted. Under 3.1.1 those are the first twenty.
- **Fix:** `connectors/mqtt_backlog.py` goes on counting. A queue was full if, at a round count, the radio server's stamps leap ahead by far more than the time that has passed. That needs no agreement between the two clocks.
- **Options that lost:** Counting until the broker falls quiet takes in the live uplinks that come meanwhile, and a busy one never does. Comparing the stamps with the node's clock trusts both clocks.
- **Cost:** A count for each message in a connection's first half hour, and a second reading of about one in fifty.
- **Left:** The loss is listed only once a live uplink has followed the backlog. A queue that overflows while its node is connected goes unseen.
- **Test:** `test_a_full_queue_is_known_even_if_the_broker_sends_it_twenty_at_a_time` in `tests/connectors/test_other_brokers.py`.
