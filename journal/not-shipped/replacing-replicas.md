# Replacing replicas with no operator

**Not shipped.** This work is not part of any release. Its code and tests are in commit ed1d72f2. [A simpler design](../spares.md) shipped instead.

## The problem

An independent test of release 0.5.0 (by a model) found three failures that needed a person.

1. A replica that died for good stayed missing until the settings were edited, however many other machines there were.
2. With it dead, every power cut and every restart needed `recover --without` again.
3. After the larger of two data centres was lost, the operator had to stop the nodes, edit the settings and run `recover --from-archive`.
   The waiting node named `recover --without`, which then refused.

All three had one cause: the settings file was the only record of who the replicas are.

## Where the set of replicas is kept

After a power cut a node must know whose disks to ask before any log runs. So the set has to be on disk, outside the log.

| Option | Why not, or why |
|---|---|
| etcd's own list of members | A restarting replica leaves that list for a moment, so an absence means nothing. It was not built. |
| A setting in the ledger | The code that runs members has no ledger, and a damaged archive would hide the set. It was not built. |
| **Numbered changes, decided by etcd leases, and copied to a file on every node** | etcd refuses a second lease with one id, which decides each number once. A key would take a position in the log. |

## The rules

A restart asks every replica of the latest set that it knows, takes any later set that one of them has, and asks again.

| Rule | What happens without it | Evidence with it off |
|---|---|---|
| A removal is written to disk only after etcd has carried it out. | The "removed" replica returns and takes a write, and no restart asks it. | Model: 8 of 4,000 runs lose a record. |
| A restart takes later sets from the disks that it asks. | An old set resumes beside the new one. | Model: 5 of 4,000. |
| A substitute joins only once most voters have the change on disk. | The one disk that knew goes back, and the substitute's records are overlooked. | Real etcd loses records, in `test_replacing.py`. The model never found it. |
| A log from before the last removal never runs. | It elects a removed member that is still running behind a partition. | Real etcd loses records, in `test_replacing.py`. Model: 2 of 2,400 with an earlier mix of faults, and none with the present one. |
| An empty disk votes only if each former replica is known to have stopped. | The same. | Model: 1 of 2,400 with that earlier mix. |
| A log that is behind runs only if it [counts enough voters](../bugs/a-disk-that-counts-three-voters.md). | Two of five elect it. | Model: 31 of 4,000. |

The model is `tests/cluster/simulated_replicas.py`. It calls the product's functions for each decision, but the steps between them are written again, and
Raft is one atomic step. A run has 3,000 steps. With every rule on, none of 16,000 runs on fresh seeds lost a record or let two sides serve.
Those had three or five replicas, with and without spares. It does not cover the operator's commands.

Unasked, only one place is ever left empty. A majority of two is two, and of four is three, so each record stays on as many disks as before.

## The loss of most replicas

The command only chooses a source and tells that one node. The node begins a new generation in its own folder, whole or not at all. Every other node,
on either side, learns of it by asking, sets its history aside and copies the source. So there is no state between steps for a crash to spoil.

At first the lost side, woken from a pause, was ready for 0.7 s before it next asked the others. A node that has been out of touch for 10 s now asks before it serves.

**What cannot be had.** A majority that still runs behind a broken link sees exactly what it would see if the smaller side had died, and must then serve.
So if the operator wrongly gives it up, both sides serve until they meet. The same holds if it is started again behind that link, having already removed
the other side's replicas. The command refuses if any survivor reaches a majority, or if a named node answers. When the sides meet, the one that was given
up stops within 5 s, or 90 s if it is idle, and its history is kept in `set-aside/`.

## Wrong guesses

- "A majority of the replicas" was taken to be what any member needs. A member goes by its own log, which the model showed within 200 runs.
- A replica that resumes beside a running majority was taken to be the only one that can be behind. In 3 of 8,000 runs on five replicas, a removed member was
  still running too, and the two elected one. A replica now asks those that have no place before it resumes. Only the model has tested that.
- `python -m bench.replacing_soak` twice left three real members waiting for `--from-archive`, with nothing lost. Once the only record of a removal was on a disk
  that went back. Once a disk was emptied before the substitute had joined. Both times a node with no place was counted as a lost disk. Such a node now marks its disk.
- A third stall came when the soak sent the same records in every round, and no log passed its check after a power cut. That fits the
  [known limit for repeated records](../bugs/late-copies-hide-a-sound-member.md), but the disks were not kept. It has not recurred with distinct records.

## Left

- A replica that dies in a power cut, or less than ten minutes before, still needs the command once: see [r52](../bugs/r52-one-dead-replica.md).
- On five replicas with one place empty, another whose log is unusable leaves three voters while it rejoins. Records are then on two disks, and the model lets at most one of those go bad.
- Beside three voters of five, a snapshot of a whole old disk can resume and elect a removed member that runs where no node reaches it. A copy of the files waits.
- A node that becomes a replica counts etcd's share of its CPU only from its next restart.
- Replacement has run only on etcd 3.4, on one machine, and with short histories. Partitions were modelled, or imitated by pauses.
