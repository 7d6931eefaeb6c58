# A restore could go on deleting by a limit that had been lengthened

- **Found by:** A review of the known limits (by a model).
- **How it showed:** One replica was down while the limit went from 30 days to 365. The other two were lost or away at a
  restore, so the site deleted by the 30.
- **Cause:** Any one surviving archive vouched for the limit. But a confirmed change is only on a majority of the disks.
- **Fix:** Before it serves, the restored node counts the replicas that have the last log. With less than a majority, it
  lifts the limit. A recovery from one archive takes the same path.
- **A fault of the first fix:** It counted by the new settings. So a site that went from three nodes to one kept a stale
  limit, and one that went from one to three lost a right one. A single node's own log now suffices, and any other needs
  at least two copies, and a majority of the members that its etcd folder names. Without that last rule, two of five passed.
- **Option that lost:** Taking the longer limit from a node that comes later. Deletion begins within two minutes, and that
  node may never come.
- **Cost:** The operator must set the limit again after the loss of most disks.
- **Test:** `test_a_restore_keeps_a_limit_on_reports_only_if_most_replicas_vouch_for_it` in
  `tests/cluster/test_other_machines.py`. It replaces an expected failure that asked for the option which lost.
