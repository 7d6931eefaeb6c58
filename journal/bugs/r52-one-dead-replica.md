# After a power cut, two sound replicas of three wait for the dead one (open for ten minutes)

The others now [take its vote](../taking-a-silent-vote.md) after ten minutes, and the expected failure named below is replaced by `tests/cluster/test_silent_votes.py`. The proof still holds for those minutes.

- **Found by** an independent test of the operator's tools (by a model), and known before.
- **How it shows.** n3 dies, n1 and n2 go on, and then lose power. Started again, they wait until n3 answers or the operator
  runs `recover --without n3`.
- **Fixed in part.** The wait ends by itself where the disks prove that the silent replica had no vote: all members of one list
  answer, each disk has that same list with no change pending, and a majority of the list is more disks than can be old. Any
  later change would then be on a sound one of them. That covers a replica that was removed, or was between two places, as with a
  full disk. The message and `deploy/alerts.yml` say what to do otherwise.
- **The operator's word is kept.** `recover --without` used to be needed at every restart. It now takes the replica's vote, so that proof holds from then on.
  Three voters of five are too few for the proof, so the word is also stored on their disks, and counts if none is a copy. It is dropped once that replica votes again.
  The cost is that if n1 dies before a returning n3 has rejoined, n2 and n3 need `--from-archive n2`. And three voters of five acknowledge from two disks.
- **Tests.** `test_the_operator_says_only_once_that_replicas_are_lost`, `test_after_a_power_cut_nobody_waits_for_a_replica_that_had_no_vote`,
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

Only forbidding B's first step would: n1 and n2 could take the vote from a replica that has been silent for a while. But they cannot
tell dead from paused or cut off. If n1 then failed after n3 was back in reach, and before it had its vote again, one failure
would stop the site, with no lossless command to go on. And a power cut within that while would still need the operator.
