# The archive as segments

## The problem

The archive was one SQLite file. At the reserve's peak it would grow by 890 GB a day, and nothing could be deleted from it. A node that rejoined copied and checked
all of it before it served, and every backup was all of it. Each event took a row and five index entries, made from Python objects.

## The design

Reports, lines and epochs are each a series of compressed blocks. A new block goes into SQLite, in the same transaction as the state. Once a segment is
complete, its blocks are copied as they are into a file, and one row of the catalogue takes their place.

- **The data decides where a segment ends,** and its name has a sum of its rows' hashes. Nodes write at different moments, so their blocks differ, but their names
  agree. Any node's file will therefore do for any other, and a backup of one node can add to a backup of another. The sum tells two histories apart after a restore.
- **The only index is a few ranges for each block and segment,** as in PostgreSQL's BRIN. The same test is put to the catalogue and then to a segment's blocks.
- **The index of lines has a row for each line,** and never changes. An event's newest revision is worked out when it is read. That made a table of departures
  needless, and also the temporary table that kept a search's pages in one order. Pages no longer expire.
- **A reader that lacks a file leaves its name in a folder,** and waits. One thread of the node fetches. So the core, the backfill and the calibrator needed no change to run on part of history.

## Cost at the reserve's peak

`python -m bench.archive_load` writes 195,000 reports and 21,000 lines a second. These are CPU times of single runs, on a machine that was shared with other work.

| Reports | µs each | Cores |
|---|---|---|
| Before | 0.79 | 0.153 |
| Segments, sorted by ground (under a profiler) | 0.73 | 0.143 |
| Tables packed without a copy by fields, with one compressor a thread, and with no search for short matches | 0.38 | 0.074 |
| Roofline: transposing 0.055, and entropy coding of the planes that vary 0.06 | 0.12 | 0.023 |

Packing alone fell from 0.36 to 0.18 µs by the first two changes, and to 0.15 by the third, which also saved 0.4 bytes of 19.2. Leaving out constant planes would give 0.12.
It needs a second block format, so I left it. The other 0.23 µs are the sort, the ranges, SQLite and the kernel.

| Lines | µs each | Cores | Bytes each |
|---|---|---|---|
| Before | 11.3 | 0.238 | 323 |
| Segments, with the index still made from Python objects | 9.6 | 0.201 | 246 |
| With packed lines too (under a profiler) | 3.7 | 0.078 | 161 |

The bytes include SQLite's free pages, which are a quarter of so short a run. Without those, a report takes 19.8 bytes and a line 123.
A last run gave 0.44 and 3.5 µs, so archiving now takes 0.16 cores, against 0.39.

**Writes are still 2.8 times what is kept,** 18 MB/s against 27 before. A block goes to SQLite's write-ahead file, to its main file, and to its segment. For reports alone that is
worse than before: 10.6 MB/s against 7.8. Appending blocks straight to an open file would give 1 times. But each commit would then wait for a sync of that file, and a copy of the
SQLite file would no longer be a whole state. I did not build it. A small site's writes are the 15 pages of each transaction: 0.25 MB/s for 800 arrays at peak, against 0.42.
On a live site of 3,000 arrays, one node's archive took 2% of a core and wrote 0.46 MB/s.

## Reads

| | Before | Now |
|---|---|---|
| 30 s of the reports of 2,000 arrays among 260,000 | all must be read: 1.5 s today | 0.12 s |
| 30 s of the events of 1 km² there | 387 ms | 95 ms |
| A page of incidents there | 67 ms | 51 ms |
| A page of events there | 24 ms | 57 ms |
| One old report by its id there | 1.7 ms | 18 ms |
| A page of last night's gunshots, on a small site, by a new reader | 4 ms | 21 ms |
| All 86,400 incidents of a day | 18.4 s | 6.9 s |
| A summary of them | over 18.4 s | 0.9 s |

Small reads are slower, since the least that is unpacked is a block of 4,096 rows, or all the tiles of one write. A summary takes bounds on each incident's position
and ellipse from the index, and reads only those whose bounds cross a square or a section's edge: 981 in that row, whose incidents have one event each. Its counts are those of reading all.

## Rejoining

With 14 days of history (0.55 GB), a node with an empty disk was ready in 5.8 to 6.1 s in three trials, and had every segment about a second later.
What still grows is the catalogue. For 200,000 made-up segments, which stand for 8 TB, it takes 148 MB with its copy. Exporting, checking and surveying it take 4.8 s in all,
and a read pays 1 to 4 ms for it. A first version surveyed it every minute, at 2 s each time. The table of copies also stays in SQLite.

With one replica dead and another refilling, the log must be trimmed, or it grows for hours. But trimming on the refilling node's word could leave a record on one disk.
So that node counts only once every segment that it lacks was sealed at a position that has already left the log. It fetches the newest first, so that is soon.

## Upgrades

The old tables are frozen, and searched through their own indexes. The node converts them from the newest rows back, resting two thirds of the time.
An archive of 0.89 GB from release 0.5.0 served 6.5 s after the command, and was converted in 200 s, to 0.55 GB. The slowest acknowledgement meanwhile took 39 ms.
A search that finds little is slow until then: 4.8 s for a 100 m box over 14 days, against 0.4 s before and 0.2 to 0.6 s afterwards. It took about 20 s until
the old table's own columns were used to sift.

On the recorded sites of four releases, 1,176 answers were compared with the code before the change. All were the same while frozen, and all but two afterwards. Those are incidents of
release 0.1.0 that an event had left. Their `cursor` is now that of the leaving, as it is for later releases, which noted departures.

## Options that lost, by reasoning

| Option | Why not |
|---|---|
| A file for each write | The reserve would make 170,000 a day. |
| One range, or four, for each column | One array whose clock is three days slow would make every read of a minute unpack three days. |
| Each tile lists its arrays | That is a byte a report. One map from array to cell for each segment is about 1% of it. |
| Reading a block from another node | Files differ between nodes, and every reading process would need the network. |
| Converting during the upgrade | It took 88 s of CPU for each GB. |
| A fixed window on nodes that are no replicas | Such an archive may be the best that is left after most disks are lost. They evict only when short of room. |
