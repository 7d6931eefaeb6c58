# Undoing a restore dropped what only the other replicas had

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** One machine had stopped before the others. After its set-aside archive was restored, the site had 32 of
  160 acknowledged reports, and showed no fault.
- **Cause:** The undo passed for a step back like any other restore, so no node gave anything back.
- **Fix:** A restore leaves [a note](../giving-back-whole.md#what-a-restore-is-owed) in the site's settings. That of an undo
  names the log that it puts back, and each node gives back what it has of that log.
- **Test:** `test_the_undoing_of_a_restore_is_owed_all_that_other_machines_have_of_that_history` in
  `tests/cluster/test_owed_after_restores.py`.
