# After most replicas were lost, the hint named a command that refused

- **Found by** an independent test of release 0.5.0 (by a model).
- **How it showed.** The last node of three named `recover --without n2`, which answered that it leaves no majority.
- **Cause.** The hint named the first silent replica, however many were silent.
- **Fix.** It names all of them if enough voters are left, and `--from-archive` otherwise. Running nodes that have lost their majority say so too.
- **Test.** `test_a_waiting_replica_names_a_command_that_is_not_refused` in `tests/cluster/test_rejoin.py`.
