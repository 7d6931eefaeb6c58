# A stall of the link to the broker lost uplinks that TCP would have brought

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** After a stall of 12 s, 10 to 39 of 100 uplinks at QoS 0 were stored. Now all 100 are.
- **Cause.** The keep-alive was 5 s, so that a dead link would be noticed soon. The broker then hung up after 7.5 s.
- **Fix.** The keep-alive is 120 s. The node pings every 3 s, and opens a spare connection beside a silent one, so a dead link costs no more than before. A longer keep-alive alone would leave the node deaf for four minutes. The spare has its own client id, since a broker closes the first connection for a second with the same one. **Left:** a stall of over three minutes, and what was sent into a dead connection. Only QoS 1 can save those.
- **Test.** `test_a_stall_of_the_link_to_the_broker_loses_no_uplink` and `test_a_dead_connection_is_replaced_long_before_its_keep_alive_ends` in `tests/connectors/test_uplinks.py`.
