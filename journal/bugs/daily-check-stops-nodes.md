# The daily check stopped nodes for good

- **Found by** an independent test of failing parts (by a model).
- **How it showed.** With one old block damaged on each of three nodes, one or two answered 503 until a restore.
- **Cause.** A node ended its service to copy from a peer that had not yet found its own damage, and had no way back when the
  copy failed.
- **Fix.** A working service is ended only once a sound copy is at hand. A first fix let the node serve again after a failed copy.
  That was not enough: a service that starts reads recent history, and so could meet the damaged block.
- **Test.** `tests/cluster/test_archive_faults.py`: `test_a_working_service_is_not_ended_before_a_sound_copy_is_at_hand` and
  `test_a_node_with_a_damaged_old_block_serves_again_if_no_copy_comes`.
