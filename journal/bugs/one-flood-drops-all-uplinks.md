# One array that flooded made a node drop every other array's uplinks

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** Once the node held 200,000 reports of one array, 3 of 40 other uplinks were stored.
- **Cause:** All senders shared one queue and one limit.
- **Fix:** Room is shared out between arrays and senders on entry, and a flooding array's uplinks wait in a queue of
  their own.
- **Test:** `test_neither_an_array_nor_a_sender_can_take_all_the_room` and
  `test_a_flooding_array_waits_alone_and_the_others_are_not_sent_again` in `tests/connectors/test_hold.py`.
