# Machines that a recovery had replaced came back as a second site, or took a vote back

- **Found by** an independent test of outages (by a model), as two bugs.
- **How it showed.** n2 and n3 were lost, and the site was recovered from n1 on new machines. After a power cut the old two resumed, acknowledged
  reports that the site never got, and gave epoch 2 after 36,072. In another run the old n3 joined while the new one rebooted, and locked it out.
- **Cause.** Of two histories that have both served, a restart took the one that most of the asker's own list had. And a machine was kept out only by a
  record in the log, which a recovery drops, or by its name.
- **Fix.** A replica asks the other nodes before it starts its member, before it serves, and every second after that, or every minute at rest. It waits or exits if one has served
  a later history of the same site, and either has set this history aside or does not list this machine's address. A trial's history does not count against a real one.
  A disk takes up a later history only if that history's nodes list its address. And a disk that has voted takes its name from another address only if it once had that address itself.
- **Not chosen.** Letting the later history always win would let a disk from a drill stop a working site.
- **Left.** Replicas that reach no node of the later history cannot know of it. If they never stopped, they serve until they do reach one, and then [give their reports back](../one-command.md#giving-back).
- **Tests.** `tests/cluster/test_lost_replicas.py`.
