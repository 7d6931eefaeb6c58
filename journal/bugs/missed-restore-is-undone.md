# A node that missed a restore and a later recovery undid the restore when it returned

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A spare that had been off gave back wrong ties, an admin token and 80 reports.
- **Cause:** It looked for a restore only among the logs that it had taken up itself, and saw only the recovery.
- **Fix:** It goes by the restore's [note](../giving-back-whole.md#what-a-restore-is-owed), which a recovery carries on. A
  restore that release 0.8.0 made has none, and is judged as before.
- **Test:** `test_a_node_that_missed_a_restore_and_a_recovery_owes_only_if_it_served_on` in
  `tests/cluster/test_owed_after_restores.py`.
