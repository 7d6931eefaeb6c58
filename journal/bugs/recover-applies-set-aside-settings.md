# A recovery applied the settings of a history that had been replaced

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A gateway's limit went back to an old one, and an old withdrawal came into force.
- **Cause:** Settings were merged by their counts of writes, across histories that had forked.
- **Fix:** A recovery heeds only copies of its own log. A restore takes limits, withdrawals and retirements from the
  one log that served last.
- **Test:** `test_the_history_in_service_outranks_one_that_it_replaced` in `tests/cluster/test_lineage.py`.
