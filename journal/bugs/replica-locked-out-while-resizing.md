# While five replicas became three, one that restarted could not rejoin

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** It said that no majority was running, though one was, and waited for the two that had been removed.
- **Cause.** It counted the replicas in its settings, and could not tell one that the operator had removed from one that is
  between two places.
- **Fix.** `recover --remove` leaves a record in etcd, and a removed replica no longer counts. Where a member still cannot be
  spared, as before two new ones have joined, it resumes from its disk: the write that listed the members has just put
  everything on all the other voters.
- **Test.** `test_a_removed_replica_stays_out_and_the_rest_can_restart_meanwhile`,
  `test_a_replica_can_restart_before_two_new_ones_have_joined`.
