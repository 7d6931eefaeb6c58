# `recover --without` reported success beside a rejoining replica, and the site stayed down

- **Found by** an independent test of outages (by a model).
- **How it showed.** n3 died while n2 was rejoining after a restart. The nodes named `--without n3`, or nothing, and never served again.
- **Cause.** The voters were n1 and n3, and both were needed. The command and the hint counted the settings' replicas.
- **Fix.** Each disk says which voters its log names, and both now count those of the newest log. With too few left, the command refuses, and it and every node name
  `--from-archive` for the node with that log. That node took every write, so nothing is lost. `--without` also returns only once the others vote.
- **Test.** `tests/cluster/test_going_on.py`. `--without` has since learned to [begin the new log itself](../one-command.md).

## Why a restart still gives up its vote

A site of three is one failure from stopping while a replica is down, and then until it has rejoined, which adds 0.3 to 2 s on quick links.
Two ways to remove that last part were reasoned through, and neither was built.

| Option | Why not |
|---|---|
| Resume from the disk, once both other voters have taken a write. | That is safe for a log that is only short. But after `--without --accept-loss`, a returning log can have other entries under the same Raft terms and indexes, and Raft would take them for the same. The leader also still believes that an old disk has all that it acknowledged. |
| Let `--without` start the last voter with etcd's `--force-new-cluster`. | As far as we know, that drops the entries past the member's own commit index, and a follower's last acknowledged entries are among those. |
