# A spare takes a dead replica's place

## The problem

[A silent replica loses its vote](taking-a-silent-vote.md), but its place stayed empty however many machines the site had. Three replicas of twenty nodes then stopped at the next
failure. An [earlier design](not-shipped/replacing-replicas.md) filled the place, and was not shipped.

## Where the set of replicas is kept

| Option | Verdict |
|---|---|
| Numbered changes, decided by leases, and a file on every node | Built before. The file is a second record that can disagree with etcd's, and half of its six rules exist to keep the two in step. |
| A file that each learner stamps on the voters before its promotion | Not built. Every restart of a replica would wait for the others' disks, and a late write could still undo a later one. |
| **etcd's own list of members, read from the newest log that any node shows** | Taking a vote already relied on that list. The earlier objection was that a restarting replica leaves it for a moment. That is harmless once it does not matter who fills an empty place. |

So a spare joins by the path that every restarted replica takes: it adds itself as a learner, catches up and is promoted. Choosing the spare, in `standby.py`, has no bearing on safety.
It waits a twentieth of `take_vote_after_s`, prefers another host and the fewest missing segments, and fetches those before it joins. One that cannot catch up in five minutes leaves.
A replica that returns to a full list wipes its member and becomes a spare, so there is no second change to give the place back.

A new log has no list. It is founded by the nodes that `recover --without` found, which are kept with the operator's word, or else by the settings' replicas.

## The rules

They are in `succession.py`. `tests/support/cluster/simulated_replicas.py` runs them, and those of `rejoin.py`, under random kills, power cuts, partitions, and empty, copied and snapshotted disks.
A run has 3,000 steps. The figures for a rule that is off are of 2,000 runs on five sizes of site.

| Rule | With it off |
|---|---|
| A learner is promoted only if it sees fewer other voters than there are replicas. etcd allows one learner, so what it sees stays true, and no lease is needed. | Too many vote in 1,986 runs. |
| While any other node is silent, a restart needs a majority of the newest log's voters to have logs that are no copies and know of all its removals. With no log at all, every node must answer. | 18 runs lose an entry, or found a new site. This is [the loss that the earlier model missed](not-shipped/replicas-that-forgot-their-replacement.md), whose disks went bad only on present replicas. |
| While any other node is silent, a log that has missed a removal does not run. | No random run fails. A written schedule does: the old disk elects a replaced member behind a partition. |
| A node that stands down marks its disk. If the newest log counts it as a voter, that log is old, and every node must answer. | No random run fails. A written schedule does, with one snapshot and one former replica's untouched disk. |

With every rule on, none of 10,500 runs on fresh seeds lost an entry or let two sides serve. In 2 to 6% of them the site then waits for an operator, though every node is up. Those that were read had a place empty and
a bad disk, mostly in the middle of a change. Sites with no spare do so at least as often. The model has one generation of the log, and does not cover the operator's commands.

## On real etcd

`python -m bench.rejoin_soak --absences --spares N` ran 70 rounds with no operator, and lost none of 151,490 acknowledged records. Seeds 11 and 13 had three replicas, with two and three spares, and seed 12 had five and two.
Seed 13 ran on etcd 3.5.16.

`python -m bench.promises.local OUT grove --draw SEED` ran whole nodes on a shared machine at a load of 25 to 60. Every rule of safety held, and no run needed an operator. Each missed some bounds on waits.

| Nodes, seed | Faults | No report was taken | Of which with no majority |
|---|---|---|---|
| 7, 1 | 10 in 400 s, with two machines gone and seven places taken by spares | 0% | 0% |
| 7, 3 | 8 in 360 s, with two machines gone and two power cuts that each spoiled a disk | 10.8% | 4.4% |
| 3 apart, 2 | 11 in 400 s, with one machine gone and a power cut | 13.5% | 8.0% |

The rest of those shares is mostly the 11 to 17 s in which nodes start after a power cut. In the last run, 9 s came from a member that was paused while another replica was getting its vote back.
In the first, a spare began to join 1.1 to 3.7 s after each vote was taken, with `take_vote_after_s = 10`.

## Wrong guesses

- The replicas were taken to be the members of the newest log. A member that still runs as it is removed can acknowledge a later entry, and have the only copy. The model found that in one run of 200. The holder of the newest log is now always asked.
- A first start waited only if enough spares were silent to be a majority, as in the earlier design. With one spare, 5 runs of 200 founded a new site while it had the only sound disk. So a new site now waits for every node.
- The mark of a node that stood down was always believed. A copy of such a disk, put back on a present voter, then made a power cut wait for a dead spare. A copy's mark now proves nothing.
- A spare's wait began when the place fell empty. A second spare then raced the first, which had just begun to join. The wait now begins again whenever the claimants change.

## Left

- With a spare dead, a power cut needs `recover --without` for it if too few disks are sound and recent. One snapshot of a disk from when it stood by is enough. In the model, with every spare dead, 1 to 4% of power cuts did.
- A snapshot of a present replica's disk, a former replica's untouched disk and another's emptied one can resume an old history while every substitute is silent. That is two bad disks of the three that they count.
- `recover --from-archive` founds the log with the named node and the settings' replicas, so dead ones among those need new machines.
- A backup of a stopped site counts only the logs of the settings' replicas, so after two of three were replaced it says that it may be incomplete.
- A substitute counts etcd's share of its CPU and memory only once the settings call it a replica.
- No spare has had to fetch evicted segments on real nodes. The test of that rule feigns the lack.
