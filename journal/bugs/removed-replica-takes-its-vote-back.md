# A replica that the operator had removed voted again

- **Found by** an independent check of restarts and changes of nodes (by a model).
- **How it showed.** Started with its old settings, it added itself to etcd, so the site needed a machine that was meant to
  be gone.
- **Cause.** Every restart removes and adds the node's member, so having no place looked like any other restart.
- **Fix.** `recover --remove` records the address in etcd. A node at that address exits while it has an etcd folder, and
  joins once that is moved away. The record is a lease with no keys: a key would take a revision, and revisions are the log's
  positions. Older releases ignore it.
- **Test.** `test_a_removed_replica_stays_out_and_the_rest_can_restart_meanwhile`.
