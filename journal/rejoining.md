# Rejoining: a member never votes from a disk that may be old

## The problem

Raft assumes that a disk remembers. A member that restarts from an old copy has forgotten records that it
acknowledged. If the leader is down and the third member lags, those two elect a leader without the records. The
prototypes lost 100 of 200 acknowledged writes that way, on all three engines tried.
`test_the_naive_restart_on_an_old_disk_does_lose_records` keeps that failure. If the old leader is still there, the
member panics instead ([etcd issue 13509](https://github.com/etcd-io/etcd/issues/13509)).

A node cannot see by itself that its disk is old. A boot counter was the first idea, but a copy taken during the
last boot has the right count. Only the other replicas can tell.

## While a majority runs: replace the member

The node does not read its etcd folder. It removes its member, wipes it, adds a learner, and promotes it. The removal
is itself a committed entry, so once it is done the others have everything that this member ever had.

The alternative was to keep the member, after checking that the others had everything. It was not built. It saves
little: replacing takes 0.4 s for a small log and 1.4 s for 430 MB. And it would trust etcd's database, whose values
have no checksums. Replacing gives every restart, whatever the disk, one path that is exercised daily.

The first version took 5.7 s. It asked the learner how far it had got, and a member that has been sent a snapshot
answered no client for five seconds. The node now reads the learner's write-ahead log.

## With no majority: compare the logs

After a power cut every replica reports the term and index at which its Raft log ends. etcd will not say that before
it has voted, so `etcd_wal.py` reads the file. With at most a minority of disks lost, the greatest end has every
committed record. The question is how to make that member win.

| Option | Why not, or why |
|---|---|
| `--force-new-cluster` on the best member | It discards entries past the commit index on disk, and that index is not synced ([etcd pull request 20055](https://github.com/etcd-io/etcd/pull/20055)), so acknowledged writes can go. It also leaves a cluster of one that acknowledges alone. |
| Found a new cluster from the furthest archive | Archives trail the log by up to a second. It is kept as the operator's last resort. |
| **Start fewer than a majority of the members that are behind** | Every election then needs the vote of one that has everything, and Raft does the rest. |

The last needs no coordinator and no writes to etcd's files. Each node applies one pure function to the same answers
(`rejoin.py`), and a test checks it against every small case. Members that were held back join as learners afterwards.

The price is that all replicas must answer, since a silent one may hold the only copy. Going on without one is the
operator's command.

## What the soak found

`bench/rejoin_soak.py` overlaps kills, pauses, power cuts and one lost disk a round, under load. 132 rounds passed.
Then seed 12 stuck in its first round, at commit `ac3c2f8`:

1. n1's member was killed, so n1 removed it and wiped it. The voters were n2 and n3.
2. Half a second later the power went, and n2 came back empty.

One disk had been lost, and the site needed an operator, because the cure had destroyed a second. The guess had been
that this window was too short to matter. But it lasts as long as n1's disk is full, or n1 is down again.

Two voters both hold every committed record, so n3 had everything and lacked only a vote. An empty log is just the
furthest behind, and the same rule allows it: n2 now starts empty under its old member id, as a stand-in. A marker
file stops its empty log from ever passing for the newest. Working this through showed a second fault. With five
replicas and two half replaced, a majority is two and not three, so the rule now counts voters.

After that, seeds 12 and 14 on three replicas and 15 on five ran 90 rounds, and lost none of 54,729 acknowledged
records. Every member voted again a median of 0.4 s after the last fault, and at worst 1.9 s. The soak kills
processes, so it does not drop unsynced writes or packets.

Two drills with throwaway scripts covered some of the rest, on whole nodes:

- **Partitions**, with each node in a network namespace. Each of three was cut off for 7 s both ways, outward only and
  inward only. The others' acknowledgements paused for at most 0.52 s. The node that was cut off acknowledged
  nothing, and was back within 0.82 s of the healing. None of 11,479 reports was lost or doubled.
- **Full disks**, on a small tmpfs a node: one full, restarted full, then all three. None of 89,920 reports was lost,
  and the site served again 0.5 s after space was freed. It showed two faults, both mended. A single node could not
  start on a full disk, and waiting replicas advised the lossy recovery when they only needed space.

## Keeping the vote through a restart

A replica that is being replaced has no vote, so if another of three dies for good in that second or two, the site
needs `recover --from-archive`. A later attempt let one of three resume from its own log, once both others had stored
a write, unless its folder was a copy or its member had just failed. Of 65 tests of rejoining, 8 then failed. Seven
expected a replacement that no longer came. The eighth decided against it: a replica that the site had gone on without,
from old disks, was not replaced and kept none of its last entries. Raft takes two entries of the same term and index
for the same, which they need not be after such a recovery. That risks a wrong history to spare a rare command, so it
was not kept.

Adding the learner before the old member is removed would avoid both, but etcd refuses two members at one address, so
each replica would need a further port. Resuming would not help five replicas with one paused either: a member that had
forgotten its vote for the silent one could vote again in that term.

## What is still open

- The learner's marker is a file, and membership is in Raft, so they change a few milliseconds apart. A power cut just
  after a removal, together with the loss of another disk, can need the operator. The same gap after a promotion could
  lose records, and [the audit](audit.md) closed it.
- With no majority, a member resumes from its own database. Damage there is caught by etcd, or by each record's own
  checksum. Damage that changed only etcd's revision count would not be.
- A machine resumed from a snapshot of its memory never passes through any of this.
