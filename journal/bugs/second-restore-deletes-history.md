# A second restore deleted the history that the first had set aside

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** 500 acknowledged reports were in no file after following the command's own advice.
- **Cause:** `set_aside` had one slot for each name, and emptied it first.
- **Fix:** Each replaced history gets a numbered folder that nothing deletes. Only damaged copies are capped.
- **Test:** `test_every_history_that_was_replaced_is_kept` in `tests/cluster/test_restoring.py`.
