# After a power cut, two sound replicas of three wait for the dead one (open for its first ten minutes)

- **Found by** an independent test of the operator's tools (by a model), and known before.
- **How it shows.** n3 dies, n1 and n2 go on, and then lose power. Started again, they wait until n3 answers or the operator
  runs `recover --without n3`.
- **Fixed in part.** The wait ends by itself where the disks prove that the silent replica had no vote: all members of one list
  answer, each disk has that same list with no change pending, and a majority of the list is more disks than can be old. Any
  later change would then be on a sound one of them. That covers a replica that was removed, or was between two places, as with a
  full disk. The message and `deploy/alerts.yml` say what to do otherwise.
- **Fixed further.** A replica that has been away for ten minutes is now [removed](../replacing-replicas.md), and no restart waits for it.
  `recover --without` removes it at once, so it is said only once. What is left is a replica that dies in the cut, or less than ten minutes before.
- **Tests.** `tests/cluster/test_replacing.py`, `test_after_a_power_cut_nobody_waits_for_a_replica_that_had_no_vote`,
  `test_a_silent_replica_is_passed_over_only_on_proof_that_it_has_no_vote`. The rest is
  `test_after_a_power_cut_two_sound_replicas_go_on_without_a_dead_one`, which is expected to fail.

## Why the rest cannot be fixed

Take any moment T at which n3 is silent, and two histories.

| | After T | At the restart |
|---|---|---|
| A | The power goes. | n1 and n2 have their disks of T. n3 is dead. |
| B | n1 loses power and n3 returns. n2 and n3 acknowledge a report. They lose power, and n2's disk is put back to a copy from T. | n1 and n2 have their disks of T. n3 is slow to start. |

n1 and n2 see the same bytes and the same silence in both, so they must act alike. In B only one disk is bad, and going on would
lose an acknowledged report. Nothing that they write before T helps, whether terms, times or a note that n3 was away, as B has
it too.

Only forbidding B's first step helps, by taking the vote from a replica that has been silent for a while. That is now done, and it has a cost.
n1 and n2 cannot tell dead from cut off. If n3 is cut off for over ten minutes, and n1 fails for good before n3 has its vote again, then
n2 and n3 need `recover --without n1 --accept-loss`, where they once went on unasked. Nothing is lost then, since n2 took every write.
