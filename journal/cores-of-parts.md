# The core of one part

**Problem.** One process arbitrated and backfilled for the whole site, and every core held tables for every array. More machines held no more
than about 20,000 arrays, and a core with a map of 260,000 took 13 GB. The design is in `docs/internals/parts.md`. It replaces that of
[crews.md](crews.md), whose code and benches were last in 46e0feda.

Times are CPU times from single runs, on a shared machine.

## Handing work over

Debts, doubts and suspects must follow their arrays through splits, merges, crashes and plans that nobody has acted on. Only the last option was built.

| Option | Why not |
|---|---|
| A plan applies from a report id, and the loser hands over at that id | A loser that has crashed hands nothing over, so the takeover is needed anyway. |
| A checkpoint for each region | Regions change with epochs, and arrays with no place have none. |
| The ledger keeps a checkpoint for each part and plan, until all parts are past that plan | An array that goes from P to Q to R is lost if Q never acts. One stuck part also makes the rest pile up. |
| A checkpoint names its arrays, and the loser carries its last one until it sees a later one | Chosen. It needs no report id, any staleness only adds work, and the ledger keeps one checkpoint for each part. |

Its cost is that the gainer sweeps the last 5 to 15 s of the gained ground again, even when the loser had finished them.

## What the comparison with one part found

`tests/site/test_parts.py` plays 1,000 arrays to one part and to several. One part publishes 3 of its sounds under two ids. Fixed borders matched that at once. Moving ones did not.

| Fault | Sounds under two ids | Repair |
|---|---|---|
| A gainer had long read the arrays of its old margin, but not their neighbours. It took the far reports of a sound for a new one. | 6, then 3 | An array counts as newly read if three neighbours are. |
| A loser's sweep went on, with reports that now lay at the edge of its margin. | 16, then 6 together with the row above | Sweeps that held a lost array began again. They now [go on without it](#replay). |
| A gainer published echoes, from crags that it had had only 10 s to learn. | 6, then within the test's bound of 5 | The loser's checkpoint gives five bearings for each array that others read. |
| Part 0 was home to 26 arrays that first reported after the plan was made, scattered over another part's ground. | 17, then 3 | It does not use an array whose region and neighbours it does not read. |
| A loser's locator gave up the tracks that it could no longer read, and the arbiter retracted their events. | It broke the order of revisions in a replay. | The arbiter forgets those tracks. |

The guess, from [standbys.md](standbys.md), was that habits matter only on quiet sites. The third row refutes it. A busy part whose core moves whole to another node still loses its
crags, for about a minute: storing them always would add 11 bytes an array to the ledger's state.

## Pauses

A part that reads 13,000 arrays of an uneven park of 24,000 (seed 8201), with an epoch every 4 s whose rows of clocks have all moved.

| | Before | After | Change |
|---|---|---|---|
| The locator enters an epoch, median | 35 ms | 4 ms | Rows are matched by array, so unchanged arrays' reports are not read again. The ring of reports is also half as long. |
| The whole of entering | 46 ms | 14 ms | The same. |
| Indexing the arrays, after they change | 19 to 26 ms | None on the feed's thread | It is done with the epoch's other preparation. |
| Each second's chores | 17 ms | | |
| Reviewing doubts, each second after all arrays reboot | 289 ms | 10 ms | They are one table. |
| The checkpoint then | 790 kB | 77 kB | Unread reports are stored as shared debts. It is otherwise about 20 kB. |

An epoch that moves every array by 0.3 m, or every clock by 1 ms, still has the last 18 s of reports read again. In the minutes after a cold start
of 65,000 arrays, 20 of 23 epochs moved half or more of a part's arrays that far, so the gain is for a settled site. Some pauses remain over 30 ms: a first epoch of 11,000 arrays
takes 140 ms, one that adds 2,000 takes 46, a takeover takes 35, and the ring of labels takes 50 each time that it grows.
The core took 416 MB above the 276 MB of its loaded code, with the feed's lines in the same process.

Each new name once cost part 0 a new epoch and a checkpoint, since its ground had changed. Such an array has no calibration, so it now costs neither.

Matching rows also mended a fault: a run kept its placement's row through an epoch that had moved the rows.

## The backfill at a large cold start

On 65,000 arrays and six full machines, the backfill located only the first 15 s in 200 s. Every part's checkpoint owed nearly all its arrays from report 0 to the present.
An array had one span, so each of 70 takeovers joined its own few seconds to the cold start's debt, and began again at the oldest. Old debts are now a second table, also in the
checkpoint, and give way to recent ones. Progress is noted every 200,000 reports, where it was 400,000.

A node's backfill also cut each window into four slices, for workers that it does not have. Without that, associating one window of that site took 5.3 s in place of 6.6.

## Replay

A replay runs one core for each part. They locate half a second side by side on threads, and then take turns at the feed in order of time.
Stamps may never fall, so a turn makes its neighbours' lines as late as it is long. Turns of 15 ms cost 0.6 as much again as the arbitration in them, so they are 40 ms.
One process for each part would scale further, but needs the ledger's voiding in the replay. It was not built.

It is slower than one arbiter was. With the true map, 100 s of 24,000 arrays (8204) took 110 s of the main thread and 211 s of CPU in all, against 81 and 205. Most of the difference is
spent once: the site is one part for its first 12 s, and each gainer sweeps its new ground. The machine was too full for wall times to mean much. The peak of memory fell from 2.95 to 2.47 GB.

### What the difference was

"Spent once" was half wrong. A log of every second look showed two causes.

- Each gainer swept up to 15 s of its new ground, which at the split was one association of 354,000 reports. A replay's parts now commit a checkpoint at the moment of the move.
  A gainer reads its future ground for 8 s, where it was 6 s, so that it has every open track.
- A plan that took one owed array ended the loser's sweep, which began its group again with wider debts. With a plan every few seconds, one window was looked at three times.
  A sweep now goes on without the lost arrays. A running site does the same.

| Uneven park of 24,000 (8201) for 100 s, the backfill in the main thread | Main thread, s | All CPU, s |
|---|---|---|
| One arbiter, three runs | 59, 62, 64 | 153, 159, 159 |
| Parts, two runs | 100, 103 | 174, 178 |
| With the checkpoint at the move alone | 97 | 169 |
| With sweeps that go on alone | 100 | 176 |
| With both | 77 | 150 |

Neither gains much alone. The first moved the plans to moments at which they ended more sweeps, and without it few sweeps of this world were ended.

| A new park (8502), four threads and four workers, side by side on a full machine | Wall, s | Main thread, s | All CPU, s | Sounds; twins; ghosts |
|---|---|---|---|---|
| One arbiter | 121 | 47 | 197 | 90,410; 98; 41 |
| Parts | 164 | 84 | 226 | 90,427; 94; 48 |
| With both | 142 | 76 | 192 | 90,436; 97; 49 |

Three plans in the middle of a cold start's sweep, on six new worlds of 500 arrays (8601 to 8606), located the same 5,815 sounds as before. Five were doubled, where six had been.
The last line came 1 to 3 s later.

**Still missed.** The CPU in all is back to one arbiter's, but the wall time is 17% longer. The first 8 s are located on one thread, and the rest on only two or three.
Fewer of a part's windows are large enough to be shared among workers. Not built:

- The backfill's jobs could run beside the main thread, and count as done a fixed time later. They take about 25 s of it in the first table. They would need a snapshot of history, and a shelf that two threads can use.
- The main thread could write the first lines of a step while the rest is located. Writing takes about 19 s.
