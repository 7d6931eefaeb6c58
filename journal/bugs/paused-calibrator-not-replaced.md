# A paused calibrator kept its seat

- **Found by** an independent check of clients' histories under faults (by a model).
- **How it showed.** With its process stopped, no epoch came for 121 s, and every node looked well.
- **Cause.** The only limit on a round was 1,800 s, since a round may be long.
- **Fix.** `children.Vitals` reads a child's CPU clock and state once a second. One that owes an answer and has neither run
  nor waited for a core or a disk in five looks is killed and restarted. That serves the core, the calibrator, their helpers
  and etcd. A pulse from a thread lost: a compiled kernel may hold Python's lock for long, and a deadlock leaves such a
  thread running. A calibrator that keeps ending gives its seat to another node.
- **Test.** `tests/cluster/test_children.py`, `test_a_calibrator_that_keeps_ending_moves_to_another_node`,
  `test_a_paused_member_is_shown_and_then_restarted`.
