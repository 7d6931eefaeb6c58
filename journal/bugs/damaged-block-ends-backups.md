# One damaged old block ended a single node's backups

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The node served on, but every `backup` failed, with `--incomplete` too.
- **Cause.** A backup is checked whole, and any damage was fatal.
- **Fix.** In part: `--incomplete` copies the archive with its damaged block, and says so. `restore` still refuses that copy.
  An archive cannot say that a block is lost, so a node would stop at each read of it, and replicas would not take a copy.
  That was not built.
- **Test.** `test_an_archive_with_a_damaged_old_block_can_be_copied_as_it_is` in `tests/cluster/test_archive_faults.py`.
  `test_the_rest_of_an_archive_with_a_damaged_old_block_can_be_restored` is expected to fail.
