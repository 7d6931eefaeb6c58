# A stutter of the log slowed the next failover

- **Found by** an independent test of the cluster (by a model), as a lead.
- **How it showed.** All members paused four times for 2 s. When etcd's leader failed 8 s later, posts waited 3.6 s and not 0.35 s.
- **Cause,** from the code. A node's waits follow its last three reads, and so did the time until its next read, which grew to 24 s.
- **Fix.** That time follows only the election timeout. The case has not been run again on real nodes.
- **Test.** `test_waits_are_short_again_soon_after_a_stutter` in `tests/store/test_etcd_quorum.py`.
