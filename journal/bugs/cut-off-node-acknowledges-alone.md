# A cut-off node acknowledged uplinks from one disk when its spare connection was refused

- **Found by:** A reading of the project's records, and then an independent test (both by models).
- **How it showed:** Two of three nodes were down, the broker took no further connection, and the third's disk was then lost. Of 1,500 uplinks at QoS 1, 500 were gone, and no problem was listed.
- **Causes:** Without a spare, the node feared that the broker's window was full, and acknowledged everything after 2 s. Later the other nodes' full queues were not reported, because the emptied node seemed to have covered them.
- **Fix:** The node measures the window, in `connectors/mqtt_window.py`. It withholds while messages keep coming. After an unusual silence it acknowledges one, and gives up only if another then comes at once.
  What it acknowledges from one disk is listed as a fault. A node that starts with an empty disk counts as having been away all along, so the others' full queues are now a problem.
- **Options that lost:** Trusting MQTT 5's Receive Maximum. A broker may use a smaller window, and would then drop uplinks with no disk lost at all.
- **Cost:** With a small window the broker's queue waits for 2 to 60 s, once for each connection.
- **Tests:** The two that begin `test_without_a_spare_connection` in `tests/connectors/test_other_brokers.py`, and `test_a_node_that_lost_its_disk_has_not_covered_another_s_full_queue` in `tests/connectors/test_losses_are_shown.py`.
