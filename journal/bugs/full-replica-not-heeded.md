# A restore took a replica with a full disk for one with no history

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The only disk that knew of a revocation was full. The site was restored on another machine, and the token worked again.
- **Cause.** SQLite makes side files even to read, and any error of SQLite's counted as no history.
- **Fix.** An error that may pass is raised. The command refuses, and the restored node waits and names the replica. That costs time until there is room, or the folder is moved away.
- **Test.** `test_a_restore_waits_for_a_history_that_cannot_be_read_just_now` in `tests/cluster/test_other_machines.py`.
