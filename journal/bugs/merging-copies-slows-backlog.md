# Merging copies made a sparse backlog several times slower

- **Found by** a rerun of the case of [killed-backfill-drops-a-sound](killed-backfill-drops-a-sound.md). No release had it.
- **How it showed.** After 90 s, 211 to 268 of a backlog's 300 shots were located, where all had been.
- **Cause.** After each window the sweep waited for the archive to have its lines, so as to look for copies among them.
- **Fix.** Windows are noted, and each is looked at once the archive has it. Only the end of a group waits.
- **Test.** `tests/site/test_owed.py`: `test_a_sparse_backlog_does_not_wait_for_history_after_each_shot`.
