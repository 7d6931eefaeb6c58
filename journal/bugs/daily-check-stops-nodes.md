# The daily check stopped nodes for good

- **Found by** an independent test of failing parts (by a model).
- **How it showed.** With one old block damaged on each of three nodes, one or two answered 503 until a restore.
- **Cause.** A node ended its service to copy from a peer that had not yet found its own damage, and had no way back when the
  copy failed.
- **Fix.** If the service was working, and a whole check finds only old blocks damaged, it serves again, and looks for a copy
  an hour later.
- **Test.** `tests/cluster/test_archive_faults.py`: `test_a_node_with_a_damaged_old_block_serves_again_if_no_copy_comes`.
