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
| A table of spare open blocks, kept by triggers | The same | The same | Built, and then replaced. SQLite puts a block and its spare on neighbouring pages, so 16 kB of damage took both. Damage to the first page took the whole file. |
| Spare blocks in a file of their own | Open blocks | A second sync for each write, and two files that can disagree after a power cut | No. The blocks are of no use without the state, the names and the directories, which the first page also takes. |
| A second archive that gets every write | All of the SQLite file | Twice the writer's CPU and wear | No. |
| **An earlier copy of the SQLite file, and the log from there on** | All of the SQLite file, even its loss | One checked copy each time that the log has grown by the file's size. Nothing on the path of a write. | **Yes.** The log was a second copy already, which the node threw away after a minute. A refill from a peer had all the code that is needed, so the node now mends itself where it used to stop. |

Nodes with peers keep neither, since they fetch what is damaged, and so the large sites pay nothing. Readers rebuild a
segment in memory and never write, so a full or read-only disk can still be backed up. Only the daily check rewrites the
file. The first design had a backup copy each segment and check it afterwards. That refused a backup which parity could
have saved, so a segment is now checked as it is read.

With 1,500 writes of 300 reports and 15 lines each, in three runs beside the table of spares, a write took 3.6 to 3.9 ms of CPU against 3.8 to 4.0 ms,
and the SQLite file had 6.2 MB against 12.5 MB. One checked copy of it took 0.03 s.

Keeping the log longer had two costs of its own. A trim now deletes many records, so it goes 256 at a time and lets appends
in between. And the log is a larger target: SQLite cannot delete rows from a damaged page, so such a log would have grown
for ever. A trim or an append that meets damage now moves the later records to a new file. If some of those are damaged too, it keeps only what the
archive lacks, and the spare is made anew. [When a copy counts](proving-a-copy.md) has the cases in which the spare is not used.

One copy is still all there is of what only the log has: the last 0.5 s of reports, or 120 s of a resting site's heartbeats.
A running node has those in memory too, so losing them takes a crash as well as damage to the log's end.

What cannot be rebuilt is never lost silently, and never becomes a wrong answer:

- Every block has a checksum, and the whole archive is checked daily. The node then shows a fault, or stops and names
  the command that saves the rest.
- `backup --incomplete` counts what it could not read.
- The state keeps the counts of lost reports and lines, so every restore of that backup, or of a later one, repeats them.
  The operator who restores may not be the one who saw the first message.
- A cursor among lost lines gets 410.
