# One command for a lost voter, and reports that come back

## The problem

`recover --without` worked only if the replicas that were left could elect a leader. With two voters they cannot. A site has two for a moment whenever a replica rejoins,
and for as long as one is [away](taking-a-silent-vote.md). If one of those died, the operator had to stop every node, run `--from-archive` on one machine, start them, and then run `--without`.
With a dead replica and a lost disk, the nodes named `--without`, which succeeded and changed nothing, and only then named `--from-archive`.

A recovery also lost reports for good. Replicas that were only cut off went on confirming them, and exited with them when they met the recovered site.

## The options for the last voter

| Option | Why not, or why |
|---|---|
| Go on with no command, since the last of two voters has every record | The other voter knows the same of itself, so the third replica must choose. It can choose one side, go back to an old disk, and choose the other. |
| etcd's `--force-new-cluster` | It drops the entries past the commit index, which a follower has acknowledged. It also leaves one voter that acknowledges alone. |
| An empty member under the dead one's id | It needs a snapshot, which etcd sends to the dead machine's address. |
| Add a rejoining replica's learner before its old member goes | It costs a port, and shortens only the second or two after a restart. A death in that time would still need the command, as it does for all the time that the replica was down. |
| **Let `--without` do the recovery while the nodes run** | It uses the path of `--from-archive`, which is whole or not at all. The feed's numbers jump, and the others copy the archive. |

None but the last was built.

## How it works

The command reads every disk's account, and asks the restart's own rule whether the log could go on. If not, it tells the replica with the best disk to begin a new log. That node closes
its log and archive, declares the origin, and starts afresh in the same process. Nothing else is ordered, so a command that is cut short can be run again. Any other node that learns
of the new log starts afresh too, where it used to exit. A node refuses the order if its member has a majority again.

A record is on a majority of the voters. So nothing is lost if every majority of the newest log's voters has a sound disk that answers, and the new log begins from the newest of them.
A disk is sound if its log can be read and is no copy. While a change of members is pending, every replica counts as a possible voter. Otherwise the command wants `--accept-loss`,
and the nodes' message already has that option. `test_rejoin.py` has the cases.

In one run of `bench.promises.local` on `grove`, a voter died while the third replica had no vote. The command took 9 s, and the site served 5 s later. No acknowledged report was lost, and the clients' feeds
agreed. The rule that every epoch is kept failed, since it asks for numbers inside the jump, which no line had named.

## Giving back

No fence can stop a majority behind a broken link, since it sees what it would see if the others had died. But its disks survive.

A node that is still one of the site's sets the replaced history aside, as before. It now also gives the site each report of it that the site lacks, as after a [split](digests-of-verdicts.md).
A machine that was replaced has no service on the new log. It sends its reports and settings to a node that has, and exits only then. Only segments that the two archives do not share are read.

The site takes such a report as a late one. If its token has been revoked since, it is stored as withdrawn, since the cut-off side never heard of the revocation. 
What people changed there is [merged](../src/soundfix/cluster/replaced_changes.py) after the reports.

| Option | Verdict |
|---|---|
| Send the old log's records again | No. The log holds a minute, and each record names versions that the site has since passed. |
| Copy every setting whose version is higher | No. Both sides count on from the fork, so versions say nothing. A set of ties is one setting, so one side's ties would replace the other's. And an incident's id is a cursor, which the site never gave. |
| **Judge each change once, by what it changed** | **Yes.** Tokens, sets and marks keep their own history, so no copy of the state at the fork is needed. Ties merge by array. A mark goes to the incident that has most of the same reports. |

The first version passed over any set of ties that the site's history listed. But a recovery copies the other replicas' sets into that list without putting them in force, so the
snapshot's test lost its ties. A set now counts as shared only if the site has the record of its making.

The outcome of each change is a setting. Without that, the second replica to come would make again what an admin had undone after the first.
A token that was issued and revoked there is written as revoked, since a replica that lagged would bring it back in force.

A restore is a step back that the operator chose, so a history that it replaces on the site's own machines is given back only if that went on serving afterwards.

## An old disk after a new log

A restart passes over a silent replica if the disks of all members agree on their list, since a later change would be on most of them. A new log is the exception.
Suppose that n1 and n2 vote, n1 dies, and n2 begins a new log with n3. Of the two members, only n2's disk knows that. An independent test put that disk back, and started n1 and n2 before n3.
They served the replaced history without two acknowledged reports. When n3 came, it exited before they had seen it, and told the operator to move the only copy of those reports away.

A disk that is known to be a copy now proves nothing, so the two wait for n3. A snapshot of a whole disk cannot be known: the two disks are then exactly those of a power cut beside a dead n3,
which must resume. These two histories give n1 and n2 the same input:

| | A power cut | A snapshot |
|---|---|---|
| Until a moment T | n1 and n2 vote, and n3 is silent. | The same. |
| At T | Both lose power. | n1 dies, and n2's disk is snapshotted. |
| Next | Nothing. | n2 and n3 begin a new log, confirm records, and stop. n2's disk is put back. |
| n1 and n2 start with | Their disks of T, any clock, and no answer from n3. | The same bytes, the same clock, and no answer from n3. |

The new log cannot leave a mark where the two would see it: n1 was dead throughout, and all that n2 wrote is undone. So any rule does the same in both.
If it waits for n3, every power cut beside a dead replica stops the site until an operator comes, which [taking a silent vote](taking-a-silent-vote.md) was built to end, and which is far likelier.
So they resume, and their reads lack the new log's records until they reach n3. `test_one_command.py` asks for what can be had: n3 stays up, the two stop as soon as they reach it,
and it names the recovery from its archive. After that, the site has all that either history confirmed.
They also mark their own folders as old. Without that they resumed again in three runs of ten, whenever they started before n3 after that recovery.

## Left

- The cut-off side's lines are not kept: the site locates the reports again.
- A token does not say who issued it. So if the site has revoked an admin's token that is in force there, all new tokens are listed, and none is taken.
- A retention limit has no history. If the site has changed it more often since the fork, the other side's change is not noticed.
- A replaced machine must reach a node at an address in its own settings. If every address has changed, it never learns of the recovery.
