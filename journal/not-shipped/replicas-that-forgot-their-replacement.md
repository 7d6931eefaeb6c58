# Replicas that had forgotten their replacement served an old history

**Not shipped.** This work is not part of any release. Its code and tests are in commit ed1d72f2.

An independent check (by a model) found this by reading the rules of a restart, and showed it on five real nodes.

n3 and n2 died in turn, and the spares n4 and n5 took their places beside n1. After a power cut n1's disk was an old copy,
n2 was a new machine, and n3 had the disk with which it died. Those three started before n4 and n5. None of their disks
knew of a change, so they resumed, and served without 54 acknowledged reports. With all three disks empty they founded a
new site, without 62. Either way n4 and n5 exited when they started. Only one of the present replicas had a bad disk.

A restart learned of changes only from the replicas that it already knew, and from any other node that happened to run.
A disk that is emptied after its node's removal is no failure of a replica, but it takes a record of the change with it.

Now, if most of the known replicas' disks are empty or were put back from a copy, they first ask the spares. They wait
while enough spares are silent to be a majority of the replicas. A new site cannot be told from this case, so its first
start waits likewise. `recover --without` ends the wait. `cluster/test_replacing.py` has both cases, and the command.

A snapshot of a whole disk cannot be told from the disk itself, so it does not count as old. Nor does the rule protect a
site that is down to one substitute, as after `--accept-loss` with one survivor.
