# A restore's withdrawal retracted nothing if the same one had once been cancelled

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** After `restore --withdraw-token`, the withdrawal was listed as done, and a forged shot stayed located.
- **Cause:** The restore had its own way to choose the id, which did not pass over cancelled ones. The leader's checkpoint
  knew that id as done.
- **Fix:** The restore and the API both use `find_withdrawal`.
- **Test:** `tests/cluster/test_later_changes.py`.
