# A fork server that hangs is not replaced (open)

- **Found by** A reading of the changes for speed (by a model), before the fork server was released.
- **How it shows.** A server was made to block while it loaded. No child began in 60 s, and nothing was logged. On a node, no core, district or helper could then start until the server is killed or the node restarted. No natural cause of such a hang is known.
- **Cause.** The thread that keeps the server waits only for it to end or to be paused.
- **Why it is open.** A plain time limit is not safe. A sound server is silent while it loads, for long on a starved machine, and to kill it ends all its children. It would have to report its progress.
- **Test.** `test_a_server_that_hangs_is_replaced` in `tests/cluster/test_forking.py` is an expected failure.
