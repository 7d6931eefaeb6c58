# What one disk can promise, and what it cannot

A single node is the default, and often runs from a memory card. One bad sector cost it a block of up to 4,096
acknowledged reports. No design can prevent loss for all damage: two disks that held different reports and were then
zeroed are the same. But lost sectors are the usual damage, and those can be rebuilt.

| Option | Covers | Cost | Verdict |
|---|---|---|---|
| Every segment twice | A bad sector, or one lost file | Twice the archive | No. A failing card takes both copies, and an archive can be hundreds of gigabytes. |
| Reed-Solomon parity inside each segment | Any pattern of sectors up to its size | A dependency, and a new format of segments, backups and fetches. Old segments gain nothing. | No. |
| **XOR parity in a file beside each segment** | Any one stretch up to a 32nd of the file or 64 kB, and scattered sectors unless two share a group | 3.2% of a large segment, and as much again as a small one | **Yes.** The segment's bytes do not change, so the daily check can add it to those of earlier releases. |
| An index as the second copy of open blocks, as the state has | A bad sector | Open blocks are written twice | No. A byte that differs fails SQLite's `integrity_check`, which stops the node, where a damaged block only shows a fault. |
| **A table of spare open blocks, kept by triggers** | The same | The same | **Yes.** The writer does not know of it, and a reader turns to it only after a failed checksum. |

Nodes with peers keep neither, since they fetch what is damaged, and so the large sites pay nothing. Readers rebuild a
segment in memory and never write, so a full or read-only disk can still be backed up. Only the daily check rewrites the
file. The first design had a backup copy each segment and check it afterwards. That refused a backup which parity could
have saved, so a segment is now checked as it is read.

The blocks that say which further tokens brought a report have no second copy. They are never sealed, so it would double
them for good, and the report itself survives without them.

What cannot be rebuilt is never lost silently, and never becomes a wrong answer:

- Every block has a checksum, and the whole archive is checked daily. The node then shows a fault, or stops and names
  the command that saves the rest.
- `backup --incomplete` counts what it could not read.
- The state keeps the counts of lost reports and lines, so every restore of that backup, or of a later one, repeats them.
  The operator who restores may not be the one who saw the first message.
- A cursor among lost lines gets 410.
