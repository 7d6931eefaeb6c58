# Retention refused live reports

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Arrays whose clocks fell back into deleted days had all of 320 new reports refused.
- **Cause:** A report that the archive lacked was refused if a deleted one might have had its time, so that none was
  stored twice.
- **Fix:** It is stored. Ranges of `seq` for each deleted boot were considered, but firmware may restart `seq` under the
  same `boot`, so only the deleted identities themselves could tell, and they are much of what retention is there to
  free. The cost is that a deleted report which is sent again is stored once more, until the limit deletes it again. Its
  sound lies behind the horizon, so it is not located again.
- **Test:** `test_a_clock_that_falls_back_into_the_deleted_days_loses_no_report` in `tests/cluster/test_retention.py`.
  The test before it expected the refusal. It now resends a whole shot twice, and expects one copy and no new line.
