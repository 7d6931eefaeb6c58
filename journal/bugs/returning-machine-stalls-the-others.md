# A machine that returned from a silent outage stopped the other two for up to 6 s

- **Found by** an independent soak test (by a model).
- **How it showed.** One of three machines lost power, and its node was back 12 to 20 s later. Nothing was acknowledged for 2.2 to 5.9 s, in 7 returns of 8.
- **Cause.** A returning node first removes its old member. To apply that, each other member stops its streams to it, and waits
  for their writers. One was stuck on the dead connection's full buffer.
- **Fix.** Before any member is removed, the remover opens two streams of each kind in its name, on each other member. A member keeps only
  the newest, so when one of the two ends, its writer is on a live connection (`cluster/quorum/raft_port.py`). The wait for a stuck writer now falls
  on the remover. The operator's `recover --remove`, and the removal of a dead learner, go the same way. In 4 returns the longest gap was 0.1 s.
- **An option that lost,** by reasoning. Waiting 10 s before the removal only moves the window, since the buffer fills at a time that depends on the traffic. It would also leave each
  restarted replica without a vote for that long.
- **Test.** `test_a_member_is_removed_only_once_the_others_have_no_old_stream_to_it` in `tests/cluster/test_etcd_peers.py`.
- **Checked again.** The soak test's script later gave no result twice. Its nodes serve plain HTTP beyond loopback, which must now be chosen, so they
  refused to start. With `plain = true` the longest gap in 4 more returns was 0.1 s.
