# Packed lines

## The problem

A line took 579 bytes in the log (648 on a tied site), and each node made several Python objects of it, whether or not a client wanted it.
The reserve has 21,700 lines a second. That is 14 MB/s of log, and by the measured 55 µs a line over a core on every node.

All times below are CPU times on a 32-core machine at a load of 40 to 70. Old and new ran at the same moment. Single runs differ by a fifth.

## The form

I assumed five or six reports a line, for which a fixed row of 116 bytes nearly fits. The park has 8.9, and their labels must be stored,
because retention deletes reports. So the reports are over half of any line. These sizes are reckoned, but for the last:

| Option | Bytes a line |
|---|---|
| A fixed row, and 28 bytes a report | 365 |
| Every number as a varint, each line complete in itself | 140-155 |
| Each column of a line's reports in the bits of its widest value; the usual kinds as flags | 114-133 |
| **The same, with the epoch and `published` once for each step** | **103** measured; 120 with 260,000 arrays |

The line is split into a head, which the ledger may change, and a body, which nothing changes. In memory the head takes 64 bytes and its links 8,
so a line is about 170 bytes there and misses the aim of 130. Twelve seconds of the reserve are 50 MB.

The packer parses the line's own JSON against a table of pieces, renders the result, and compares. I first meant to check each field's range.
Comparing is one mechanism for ranges, rounding, escapes and `-0.0`, and it found that last case by itself: 4 lines of 22,724 fell back to text.
The core now writes `0.0` for those. Because packing loses nothing, a replay needs no packing to give the lines that a live site would.

Filters had a grid of Python sets, tried for each revision. They now search the lines sorted by northing, in compiled code. With 2,000 areas, choosing
is an eighth of the hub's time, and writing to sockets over half.

**What failed.** Recent lines were first in one array that was moved when full. At the reserve's rate the moves took 1.6 of the 5.1 µs that applying cost,
all at once and mostly in page faults. They are now in pages that never move, and a viewer's wait at p99 fell from 188 to 22 ms, in single runs.
Looking lines up one at a time has a high fixed cost, so searches fetch a page at once.

## What each change gave

From `python -m bench.lines`, in µs a line. A digest of all 22,720 lines was the same before and after each change, but for `-0.0`.

| Change | Before | After |
|---|---|---|
| Packing: the ledger | 4.0-6.2 | 2.1-2.8 |
| Packing: the archive, at 190 lines a write (5.8 at the reserve's 10,000) | 25-37 | 15-20 |
| Packing: the leader's encoding, with labels looked up by name | 13 | 19 |
| Time bounds and labels for a whole step, with labels as numbers: the leader in all, by a profile | 170 | 134 |
| Incidents in compiled code: the same | 134 | 90 |
| Incidents' rows by `struct`, not by NumPy | | within the noise |
| **The leader in all**, in four pairs of runs | 113-143 | 86-103 |
| **A standby**, which also skips revisions that are already replaced | 25-32 | 22-26 |

The compiled incidents gave the same answer as the Python ones for each of 119,940 random lines.

**The cores were to be halved, and were not.** The leader is at about 0.7, and its profile is now flat. A standby is at about 0.8.
To make a standby nearly free, it would keep only packed lines, and a new leader would unpack events as proposals touch them. I reckon that at 10 to 40 ms more
in the first step at the park, and 0.6 s of further work in the seconds after a takeover, when it is scarcest. That was not built or measured.

## Writers that race

The rule is in `docs/internals/parts.md#many-writers`. There is no table of recent lines to keep or rebuild: a batch is compared with the committed lines after its cursor, from memory or the archive.
With 24 writers that reads each line 23 times, which costs 3.4 µs a line when nothing is void, and 8 when two fifths are. Sorting in NumPy took 11 to 13 in the second case.

The rule as first designed had a hole. A void deal may have *freed* a report that a later deal of the same batch takes. The two share no listed report, so the later one stood,
and the report had two events. A writer now lists what each line frees. The tests find that breach when the list is ignored, and others when the rule is off.
With the rule, 200 seeds of two to five writers, with crashes of writers and of the node, had no breach and agreed with a naive twin on every verdict.

Voiding everything after the first void deal would need no such list, but one contested sound on a border would then hold up its whole part.

The writer's side came later, and a lasting table with it: see [many-writers.md](many-writers.md).

## The roofline, at 21,700 lines a second

| Work | µs a line | Floor, estimated | What is between |
|---|---|---|---|
| Copying into memory; reading the columns | 0.01; 0.11 | the same | |
| Archiving | 5.8 | 2 | Zstandard takes 1.6, and SQLite's commit 1.5. |
| A viewer's JSON | 1.7-2.3 | 0.4 | Digits are written one at a time. |
| An admin's JSON | 6-13 | 1 | Labels are Python tuples, and names miss the cache. |
| Judging among 24 writers | 3.4 | 0.3 | A lasting table would read each line once. |
| The leader | 86 | 10 | The arbiter and `Location` are Python. That is 1.9 cores, which only parts can share out. |

With 195,000 reports a second as well, `python -m bench.thin_log` gave 0.71 core for a node that holds no ground, at a load of 47. An earlier run, at a load
of 58, gave 0.63 but does not count, since the node refused some of its own reports. One viewer of the whole feed adds 0.05 core, and got every line in order.
