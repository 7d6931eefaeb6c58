# A backup took a history that had been replaced

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** It copied a stopped node's archive from before a restore.
- **Cause:** Positions were compared across generations.
- **Fix:** A running node that has passed the barrier is taken first. Stopped ones are ranked by generation, then
  position.
- **Test:** `test_a_backup_never_takes_a_history_that_was_replaced` in `tests/cluster/test_backups.py`.
