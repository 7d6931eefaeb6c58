# After a restore, a removed replica took its vote back

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Five replicas became three, and the site was restored. The two removed machines booted once, and voted. The loss of one of the three then stopped the site.
- **Cause.** Removals are recorded in etcd, and a restore begins a new log.
- **Fix.** Before a replica with an etcd folder takes up a later generation, it asks those that have. If none lists it in its settings, it exits.
- **Test.** `test_a_replica_that_was_removed_before_a_restore_stays_out` in `tests/cluster/test_other_machines.py`.
