# A node's stop waited for a fork server that was compiling

- **Found by** An independent test of faults (by a model), before the fork server was released.
- **How it showed.** With one empty file of compiled code, as a power cut can leave, a node took 60 to 77 s to obey SIGTERM, and logged nothing meanwhile.
- **Cause.** An empty file counted as compiled, so the server compiled it while it loaded. The node then waited for the server's word that a core which had never begun had ended.
- **Fix.** A child that has not begun counts as killed at once, and does not run if it is forked later. An empty file counts as missing, so the node compiles it and says so.
- **Test.** `test_a_child_that_has_not_begun_is_killed_without_waiting_for_a_busy_server` in `tests/cluster/test_forking.py`.
