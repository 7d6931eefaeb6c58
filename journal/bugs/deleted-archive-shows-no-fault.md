# A node whose archive was deleted showed no fault, and hid its other problems

- **Found by** An independent test (by a model).
- **How it showed.** The node stayed ready, and `status` exited 0, although its broker was down.
- **Cause.** SQLite goes on using a file that has no name. The node's own checks failed on the missing path before they shared any finding.
- **Fix.** A missing file is damage, so the node rebuilds it from its spare or copies another's. A folder that cannot be read is a problem of its own, and the other checks go on.
- **Test.** `test_a_single_node_starts_past_a_lost_segment_and_rebuilds_an_archive_that_is_deleted_under_it` in `tests/cluster/test_spare.py`.
