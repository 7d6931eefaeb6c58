# A leader that reached neither node of a crew waited 20 s

- **Found by** the project's fault check: [crews](../crews.md#a-crew-that-the-leader-cannot-reach).
- **How it showed.** With the leader cut off from both nodes of a crew, 171 of 1,281 sounds came late, by the backfill.
- **Cause.** The nodes still beat through the log, and their cores were silent, as overloaded ones are. Those must be kept.
- **Fix.** The link that carries letters is pinged twice a second. The far node's own process answers, in earlier releases too. A core
  is replaced once it has been silent for 2 s and its node has answered no ping for as long. The leader goes on calling, so the node
  returns with its link.
- **Left.** Answers come by a connection that the other node opens. A firewall that blocks only that one still costs 20 s. The
  fault check on separate machines was not run again. `test_a_crew_whose_answers_alone_are_blocked_is_replaced_within_seconds` is expected to fail.
- **Test.** `test_a_crew_that_only_the_leader_cannot_reach_is_replaced_within_seconds` used to pause the crew's cores, which is what overload
  looks like. It now cuts their links, and `test_a_crew_whose_cores_are_only_slow_keeps_its_part` pauses them.
  `tests/cluster/test_post.py` cuts a real link.
