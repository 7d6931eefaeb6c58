# After a restore, frames' names and ties' versions were given again

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** `f2` and version 1 each stood for two sets of axes, 1.1 km apart.
- **Cause:** Only cursors, epochs and revisions jumped.
- **Fix:** New frames are numbered above the floor of revisions. Sets of ties from surviving archives stay in the
  history, and the backup's comes after them. With no surviving archive, a version of the ties can still be given again.
- **Test:** `test_frames_that_are_named_after_a_restore_pass_any_that_it_lost` in `tests/cluster/test_progress.py`, and
  `test_a_restore_gives_no_version_of_the_ties_again_and_keeps_the_later_sets` in `tests/cluster/test_restoring.py`.
