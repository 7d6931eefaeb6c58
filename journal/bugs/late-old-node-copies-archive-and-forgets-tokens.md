# A late old node copied an archive, served, and lost the reports' tokens

- **Found by** an independent test of the core (by a model).
- **How it showed.** A node of 0.3.0 came back once the log had been trimmed. Afterwards none of its 4,200 reports had a
  token, and 300 of the others' had.
- **Cause.** Only guarded entries stopped an old node, and a copied archive let it skip them.
- **Fix.** The write that stores `guarded` raises the archive's format to 2, which earlier releases refuse.
- **Test.** `tests/cluster/test_upgrades.py`:
  `test_an_earlier_release_can_open_a_copied_archive_only_until_the_upgrade_ends`.
