# An interrupted restore left neither history

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** After Ctrl-C late in a restore, one node started empty, and three never started.
- **Cause:** The old files were moved and the origin declared before the copy was checked and installed.
- **Fix:** The new archive is made and checked in `history.incoming/`. Writing the origin there is the one commit; whoever next
  locks the folder finishes the renames.
- **Test:** `test_a_kill_at_any_step_leaves_the_old_history_or_the_new` in `tests/cluster/test_restoring.py`.
