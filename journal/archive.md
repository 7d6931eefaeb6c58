# The archive: 19 bytes a report, and a year that costs nothing at start-up

This describes formats 1 and 2. [Segments](segments.md) have since replaced the single file and its indexes, and kept the blocks.

## The problem

A year is 630 million reports and 95 million lines. The budget is 32 bytes a report with `time` exact, and neither
start-up nor last night's query may slow down. The archive must also be a consistent image at one position of the
log, so that it can serve as a backup and as a peer's refill.

## Bytes a report

`python -m bench.archive bytes`, on up to 204,800 reports of each world. The last three worlds are from the second
generator, with different firmware in each. Compression is Zstandard level 3, on 4,096 reports at a time.

| | grove 1 | fernmoor 1 | park 1 | second 1 | second 2 | second 3 |
|---|---|---|---|---|---|---|
| JSON as sent | 175 | 177 | 194 | 180 | 212 | 167 |
| SQLite rows, with an index for repeats | 112 | 114 | 114 | 115 | 121 | 112 |
| JSON, compressed | 33.0 | 33.4 | 38.3 | 32.8 | 36.7 | 29.6 |
| Binary rows, compressed | 32.5 | 32.8 | 32.8 | 33.2 | 34.7 | 30.9 |
| Byte planes | 24.4 | 24.2 | 23.8 | 24.7 | 26.4 | 23.8 |
| **Byte planes, rounded: the whole file** | **19.2** | **18.6** | **19.7** | **19.3** | **20.3** | **18.8** |

Binary rows gain nothing over JSON, which was a wrong guess. A decimal such as 0.82 is short as text, and four bytes
of noise as a float. Planes win because each gets an entropy table of its own.

Unrounded planes would meet the budget on these worlds, but an estimate for firmware that sends every hint at full
precision came to 31 bytes before any index. So measurements are cut to 16 significant bits, 0.001° of a direction,
and times of receipt to 1/1024 s. That is done before the log, so the core sees exactly what is stored. The last row
also has ten reports to a time of receipt, as a busy site does. Export first gave five digits, and 0.6 came back as
0.60001; it gives four.

A table of each array's last counters would shrink `seq` further. It was left out: blocks would depend on each other.

## Large blocks from a trickle

Blocks must be large to compress, but a quiet site adds one report at a time. Rewriting the open block on each write
costs up to 80 kB a write. Leaving a row for each write makes a read unpack thousands. So a new block swallows the
ones before it unless they are over twice as long, like the carries of a binary counter. The open chunk has at most
about a dozen blocks, and the writer needs no memory of its own.

## A year

`python -m bench.archive year` writes one event a second, with 20 reports and three revisions. Its reports and lines
are plainer than real ones, so the file is only 8.8 GB; the rows and index entries are as many. Milliseconds, with
the file in the page cache:

| Days | Check | Open | Last night's events | Incidents | The first event | A repeat from day 1 |
|---|---|---|---|---|---|---|
| 1 | 136 | 0.9 | 2.3 | 5.9 | 0.5 | 1.8 |
| 7 | 2.8 | 1.1 | 2.9 | 7.4 | 0.5 | 1.7 |
| 100 | 3.5 | 1.3 | 3.9 | 9.7 | 0.6 | 2.5 |
| 365 | 2.8 | 1.2 | 2.7 | 16 | 0.6 | 2.3 |

The first check is slow because a small archive is read whole. A query with no time range and a filter that matches
nothing still walks the whole index.

## Epochs

A calibration is stored as its bits XOR those of the last. On `fernmoor` seed 1 a whole one is 133 kB. A difference
is 20-25 kB when only clocks moved, and 105-120 kB after the map was solved again. With an epoch every 33 s, as at
peak, epochs would outweigh reports over a year. Nearly all of that is the low bits of five clock fields, which
rounding in the calibrator could remove. That is not done.

## Keeping the disk off the event loop

Writes run on a thread, and syncs on another, so a slow sync does not hold up the write that a takeover waits for.
Rows go to SQLite in one statement through `json_each`, because each call must win Python's lock back.

Long reads also run on a thread, and that is not free. With one client exporting and paging without rest on the
leader's node, the median from newest report to client went from 21 to 36 ms. Handing the lock over ten times as
often changed nothing (36 ms). A process for reads would cure it, for about 110 MB a node; it is not built.
