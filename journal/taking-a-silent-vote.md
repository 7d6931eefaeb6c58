# Taking a silent replica's vote

## The problem

After a power cut the replicas compare their disks, and a silent one may have the newest records. So a site whose third replica had died weeks before
stayed down after every power cut, and after any restart of a node, until someone ran `recover --without`. These sites run on solar power with nobody near.

[Nothing that the survivors write down can help](bugs/r52-one-dead-replica.md) while the dead replica is still a voter. Once it is none, their disks prove that it has nothing newer.
That proof already existed for the operator's command. What was missing was a safe way to remove the member unasked.

## The design

Each replica probes the others' two ports. When one has answered neither for `log.take_vote_after_s`, ten minutes by default, a voter removes its member. It does so only if
every replica has a place, all the others vote, none of them hears it, and all have the same replicas in their settings. The replica that returns finds that it has no place,
and joins as a learner like any that has restarted. So it catches up before it votes, whatever its disk is.

etcd's own list of members is the only record. The [earlier design](not-shipped/replacing-replicas.md) needed numbered changes and a file on each node, because spare nodes took the
empty places. [Spares now do so](spares.md) with no other record.

## Why it is safe

The fault model is that of [rejoining](rejoining.md): a minority of the disks may be empty, damaged or old, and a snapshot of a whole disk cannot be recognised.

**Each record stays on as many disks.** A majority of two is two, and of four is three. No vote is taken unless every replica has a place.

**No race leaves fewer voters.** etcd cannot make a removal depend on the list of members. Suppose n1 decides to remove n3 and is then paused. n3 returns, n2 restarts and removes itself,
and n1's request lands. n1 would then acknowledge alone. So every removal that no operator asked for first takes a lease whose id is a hash of the members' ids, and whose length names one of them.
etcd grants each id once. The remover then checks that the list still holds. All removals from one list therefore name one member, and a late copy is harmless, since ids are never used again.
A choice is never withdrawn, because its request may still land. If its maker has left it, the others carry it out as soon as all vote, or else the next replica that restarts does.

**A restart passes over the silent replica only on proof.** All members of the newest list must answer, with that same list and no change pending. A later change would be on a majority
of them, which is more disks than can be old. [A new log is the exception](one-command.md#an-old-disk-after-a-new-log).

The rules of the earlier design apply as follows. The tests are in `tests/cluster/test_silent_votes.py`, with real members.

| Rule | Here |
|---|---|
| A removal is on disk only after etcd has carried it out. | The disks' lists are read from etcd's own files, up to their commit index. |
| A restart takes later sets from the disks that it asks. | It asks every replica, and goes by the newest log. |
| A newcomer votes only once most voters have the change on disk. | The change is a Raft entry, so they have it before it counts. A disk that has it pending proves nothing. |
| A log from before the last removal never runs beside a removed member. | Its list differs, so all replicas must answer, and one that is running takes the only turn of those that are behind. |
| An empty disk votes only if each former member is known to have stopped. | It has no list, so the same holds. |
| A log that is behind runs only if it counts enough voters. | This is unchanged. |
| Replicas that have forgotten a change do not serve an old history. | Those that forgot cannot agree on a list without the one that knows. That test is back, with votes taken in turn. |

Going through the fourth rule showed a hole that release 0.7.0 had too. Lists were compared by address, and the list of n1 and n2 recurs each time that n3 loses its vote. An old disk
from its first time passed the proof, and knew nothing of the member that n3 had in between. If that member still ran out of the nodes' reach, the two could elect it.
The disks must now also agree on how many members have ever been removed.

## The trade-off

The price is a short time at a replica's return in which the site could not lose another. `python -m bench.returning_vote --rounds 6` times it on three whole nodes
that take a steady stream of reports. It ran on a shared 32-core machine at a load of 25 to 35, with etcd 3.4.23.

| From its return until it counts, median and worst | Vote kept | Vote taken |
|---|---|---|
| It was paused | 0.14 and 0.17 s | 0.62 and 1.05 s |
| It was killed, and starts again | 4.2 and 5.5 s | 4.1 and 4.3 s |

The first version began to rejoin only 1.3 to 6.3 s after a pause. A member that learns of its removal takes up to five seconds to exit, and the node then waited another.
The node now asks the others whether it has a place as soon as its own member shows no majority, and kills the member if it has none. On a slow link, the learner's copy of the log adds to this.

| Failure | With the vote kept | With the vote taken |
|---|---|---|
| A replica has been dead for ten minutes, and the power fails or a node restarts. | The site stops until `recover --without`. | It resumes. |
| The same, within those ten minutes. | The command. | The command. |
| A replica returns from a long pause or cut, and another is down just then. | The site serves. | It waits for that one, or for the command, which then [begins a new log](one-command.md). |
| A replica returns from a restart, and another is down just then. | It waits for that one, or for the command. | The same, but the command begins a new log. |
| A replica is dead, and another's disk is lost. | The command, with `--accept-loss`. | The command, and the disks prove that nothing is lost. |

The vote is taken, since the first row is the ordinary one on these sites, and the third needs two failures that overlap with no restart of the absent node.
Setting `log.take_vote_after_s = inf` gives the other design.

## Under load

`python -m bench.rejoin_soak --absences` begins each round with a vote being taken, and overlaps kills, pauses, power cuts and one old or empty disk. Seeds 101 and 103 on three replicas
and 102 on five ran 85 rounds with no operator, and lost none of 113,195 acknowledged records. Seed 103 ran on etcd 3.5.16.

`python -m bench.promises.local OUT grove --take-vote-after 6` ran for 420 s, with five votes taken and a power cut beside a dead replica. Every rule of safety held, and no sound was lost in a fault.
At a load of 30 to 40 it missed the bounds on waits and on a restart's time, and 0.12% of events were ghosts that stayed, where 0.1% is allowed.

## Wrong guesses

- The lease's check compared only the members' ids. A replica that saw a learner, and then heard that it was no longer joining, removed it just after its promotion. A test of growing to five found that.
- A choice that nobody carried out was taken to need a crash within milliseconds, and was left for the next restart. The first run of `bench.promises.local` made one with no crash. A voter's probes had not yet
  noticed a replica's return, so it chose that replica's new learner, and then drew back because the learner had got its name. No vote could be taken after that, and the next restart removed the healthy
  leader, which stopped the site for 3 s. The taker now asks the silent node once more, and a choice that stands is carried out while it costs nothing.
- A removed member was taken to have a shorter log than the voters. It can hold its own removal as its last entry, and then kept the turn of an empty disk for ever.
- A node that had been stopped inside a test went on answering probes, over a connection that was being set up as its port closed. The port now drops those.

## Left

- With two of five silent and no spare, no vote is taken, so a power cut needs the command.
- On five replicas with one place empty, another whose disk is unusable leaves three voters while it rejoins. Records are on two disks until it has.
- The operator's `--without` and `--remove` take no lease, so that a stale choice can never block them. If a replica dies before a stale choice of another has been carried out, its vote is not taken.
