# Undoing a restore read only one replica's log

- **Found by** A reading of the operator's tools (by a model).
- **How it showed.** Records that only the other replicas' set-aside logs had were left out.
- **Cause.** The log was read beside the named archive alone.
- **Fix.** It is read from the furthest on the machine, as in a recovery.
- **Test.** `test_an_undo_takes_in_the_furthest_log_that_was_set_aside` in `tests/cluster/test_stopped_replicas.py`.
