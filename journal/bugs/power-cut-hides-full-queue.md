# After a power cut, uplinks that a full queue dropped went unreported

- **Found by:** An independent test of the links (by a model).
- **How it showed:** 1,500 of 2,850 uplinks were lost, and no problem was listed.
- **Cause:** A full queue was known only by its round count. Mosquitto keeps all that it has sent into a dead
  connection, however many, and then takes no more.
- **Fix:** A queue also counts as full if it holds only messages that are marked as sent before, at least 100, and their
  stamps end long before the present.
- **Test:** `tests/connectors/test_full_queue_after_a_power_cut.py`.
