# A history is copied or replaced whole

## One commit point

`restore`, `recover --from-archive` and a node that takes up a new generation all make what is new in `history.incoming/`, and
write the origin there last. After that only renames remain. `locked` finishes them, so no command and no node can see
half a change. Recovery had jumped the archive in place; it now makes a copy, which costs the room for one, and leaves one path to test.
The test copies the folder before every rename, removal and sync, which is what a kill there would leave.

## How a backup knows that it is whole

| Option | Why it lost |
|---|---|
| Watch the archive until it has been written twice | An idle node writes every 10 s. |
| Ask over the peer port or HTTP | A single node has no peer port, and a machine's folder has no token. |
| A socket in the node's folder | Paths are limited to 108 bytes, and tools that copy a folder trip over it. |
| A mark that the node stopped in good order | Written first, then dropped. It says nothing of what the others did afterwards, and refuses every killed site. |

A running node is asked by an empty file. For stopped replicas the command reads etcd's files: the database gives each
record's revision and the last Raft index applied, and the write-ahead log gives the rest. Starting etcd on a copy with
`--force-new-cluster` lost, since it drops entries past the member's own commit index, which trails what was acknowledged.
Of such entries only clients' reports and settings are taken: lines might have been replaced by another leader's.

`recover --without` on a site whose remaining majority includes an old disk still loses records. They are on none of
the disks that answer, and no disk can tell that it is old.

## Which history wins

The latest generation used to win, and it was one machine's clock. It still orders restores, but a history gives way only to
the operator's `--replace` or to a majority. That word is a file beside the origin, since an earlier release would read
a longer origin as damaged. It ends when the restored archive has been in service. A restored node that loses keeps
its archive and stops. Letting it raise its own generation lost: a forgotten restore could then undo months.

A word with no end was a wrong guess: a restore that was abandoned undid all that the site served afterwards. A history now
overrules another, or vouches for it, only as far as it is known to include it. So the word covers what had been served when it was given.

| Option | Why it lost |
|---|---|
| Only a mark, left by `recover --without` | It misses a spare that was restored out of the others' reach. The mark remains for the moment before an archive is written. |
| In doubt, go on with the old history | With a slow clock, no repeat of the command would ever catch up with it. While all wait, the restored node learns the others' last time, and the repeat needs no clock. |

The time of the word is [measured by uptime](bugs/wrong-clock-orders-histories.md), so a wrong clock does not move it.

A site's id in the origin would also tell a trial's disk, but existing sites have none, and keys are changed. The base of the
archive's cursors serves instead.

## The jump

Counters pass those of every archive on the machine, which needs no clock. For histories that were lost with their
disks, they also pass a level that rises with the site's age and is the same for all its backups. That level trusts the clock,
but only as a second lower bound.

## Tokens

With no archive as new as the backup, nothing can say which tokens were revoked. A second list of revocations beside
the settings lost: it dies with the same machine, and an old copy of it would look complete. So tokens that can read are
left out, first tokens too, and gateways' tokens stay, because their reports cannot be had again.
