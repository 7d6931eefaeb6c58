# An old copy can vote after a snapshot (open), or after `recover --without` (refused)

- **Found by** a review of the known limits (by a model). Neither has been seen outside a test.
- **How it shows.** Records are on two disks of three. One of those goes back to an old copy, and the other is away. If the old copy
  and the lagging third then run, the records are lost. Nodes prevent that when they start. It takes a virtual machine that is resumed
  from a snapshot of its memory, or the operator's word that the newer disk is lost.
- **Why the snapshot has no fix.** To itself and to the lagging member, the resumed machine is exactly one that was paused at the moment of
  the snapshot, which must be let vote. Treating each long pause as a restart would come too late, as etcd can vote before its node has
  read a clock. While a leader lives it does notice: the member exits, and is replaced.
- **`--without` now refuses.** If the disk is lost, no copy of those records exists, but the operator may not know that a disk which is left is old.
  No tool that copies files can keep their time of last change, so a replica notes that time of one file whenever it has caught up. The command refuses
  if the lost, empty and copied disks make a majority, until `--accept-loss` is given. A recursive `chown` looks like a copy until the node next votes.
  A snapshot of a whole disk keeps that time too, and is not recognised.
- **Why a disk's snapshot has no fix either.** The nodes that are left see [the same bytes as after a power cut](r52-one-dead-replica.md) at the moment of the snapshot,
  and the operator has said that the only newer disk is lost. Asking for `--accept-loss` every time would save no record, and would make it a habit in the one case that can be told.
  If the newer disk does return, its node exits and says that it has records which the site lacks.
- **Tests.** `test_going_on_without_the_only_newer_disk_is_refused_beside_an_old_copy`.
  `test_a_resumed_snapshot_loses_nothing_though_the_only_newer_disk_is_away` is expected to fail.

## Also open

- Rare damage to [etcd's applied index](wrong-count-in-etcd.md) is not caught.
- The order of syncs has not been tested on a disk that drops writes, and etcd 3.6 has not been run.
