# A leader that reached neither node of a crew waited 20 s

- **Found by** the project's fault check: [crews](../crews.md#a-crew-that-the-leader-cannot-reach).
- **How it showed.** With the leader cut off from both nodes of a crew, 171 of 1,281 sounds came late, by the backfill.
- **Cause.** The nodes still beat through the log, and their cores were silent, as overloaded ones are. Those must be kept.
- **Fix.** The link that carries letters is pinged twice a second. The far node's own process answers, in earlier releases too. A core
  is replaced once it has been silent for 2 s and its node has answered no ping for as long. The leader goes on calling, so the node
  returns with its link.
- **Since.** That fix left 20 s when only the answers were blocked. Crews and their links are now [gone](../cores-of-parts.md): parts speak
  only through the log, so a node that cannot reach the leader loses nothing.
- **Test.** `test_a_dead_or_paused_leaders_part_is_covered_within_a_second` and `test_what_a_part_with_no_core_misses_is_backfilled`.
