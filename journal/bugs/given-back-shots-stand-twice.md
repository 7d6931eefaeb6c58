# After a history was given back, rangers' tools had each of its shots twice

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** A webhook kept 13 incidents that the site no longer had, and was sent twelve of those shots again under
  new ids.
- **Cause:** The records of what tools had been told were taken only as a new log began, from the nodes that answered then.
- **Fix:** A node that comes later leaves its pages of records in the log, after a recovery or a restore. Each tool's
  courier takes those of incidents that the site lacks, and retracts them as lost. A phone is still rung again for the new
  incident.
- **Test:** `test_the_records_of_a_history_that_comes_after_the_new_log_began_are_taken_once` in
  `tests/connectors/test_restored_records.py`.
