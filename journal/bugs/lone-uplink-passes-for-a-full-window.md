# One uplink after a pause made a cut-off node acknowledge all that it had withheld

- **Found by:** An independent test of [the fix that measures a broker's window](cut-off-node-acknowledges-alone.md) (by a model).
- **How it showed:** Two of three nodes were down, and the broker refused a spare connection. A burst of uplinks was followed by 3 s of silence and one heartbeat. With the third node's disk, 465 of 1,465 uplinks were lost.
- **Causes:** One message that came within 2 s of the trial acknowledgement was taken as proof of a full window. The window's count also included the messages of a dead node's session that was being collected.
  A node that had so overrated its window never found it full, and got no more uplinks.
- **Fix:** A trial that is answered is followed by one of twice as many messages, and the window counts as full only once a whole window has been answered. Each connection counts its own messages.
- **Cost:** A small window takes about a second longer to open. `tests/connectors/test_mqtt_window.py` checks that its queue does not fill meanwhile.
- **Tests:** `test_an_uplink_that_comes_just_after_a_trial_does_not_cost_the_broker_all_its_copies` and `test_a_dead_node_s_uplinks_are_not_counted_into_the_window_of_the_node_that_collects_them`, in `tests/connectors/test_other_brokers.py`.
