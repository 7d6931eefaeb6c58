# After its disk had been full, a replica looked well but had no vote

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** All three nodes were shown ready, and one more failure stopped the site.
- **Cause.** The vote was looked at only until it was first had.
- **Fix.** The voter checks its member every second, and says why it has no vote. That gives 503 at `/readyz`, a fault in
  `/v1/nodes`, `soundfix_faults` and an alert. It does not gate reports. Checking for room before giving the vote up was left
  out: a voter that cannot run adds no safety, and the wipe frees room for the archive.
- **Test.** `test_a_replica_with_no_vote_serves_and_is_shown_as_failing`.
