# An older etcd could not join and did not say why, and a newer one filled the log

- **Found by** an independent test against outside software (by a model).
- **How it showed.** A replica with etcd 3.4, at a site on 3.5, was added, failed and was removed once a second. And 3.5's warnings of cancelled calls reached the node's log.
- **Cause.** Only the program's own version was checked. The filter of warnings did not allow for a date before them.
- **Fix.** A replica compares its minor version with the cluster's before it changes any member, and waits with both as its reason. It does the same before it
  resumes from its own disk, where the failure had passed for a lost disk. The filter allows the date.
- **Test.** `tests/cluster/test_etcd_peers.py`. Both were also checked with etcd 3.4.23 and 3.5.16.
