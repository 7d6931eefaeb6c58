# One backup restored on every machine at once gave three feeds

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** All three nodes were ready, with different lines.
- **Cause:** The origins were equal to the second, and the archives were not.
- **Fix:** A generation has a random part. Nodes that were restored from the same backup give way to the latest.
- **Test:** `test_restores_on_several_machines_at_one_moment_begin_different_logs` in `tests/cluster/test_restoring.py`.
