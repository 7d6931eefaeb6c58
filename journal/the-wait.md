# The service's share of the wait

## The problem

A line's newest report should reach a client in 50 ms at the 99th percentile, an acknowledgement should take 25 ms, and a 2-core
machine should be at most half busy. Live runs had given 47-145 ms, 20-34 ms and 49-65%.

All figures are from `python -m bench.service --clients 200 --gather-ms 5` with `GOMAXPROCS=1`: three nodes, a calibrated site, 20-35 s
measured, on a shared 32-core machine. Its load average moves the tails more than any change here did, so it is given.

## The account

Seed 2, commit c11128b, load 16. Milliseconds.

| Part | p50 | p99 | Worst |
|---|---|---|---|
| The request, and batching on its node | 1.8 | 4.8 | 24 |
| Waiting for the next entry (up to 10), its commit (6), locating (1) | 11.5 | 19.0 | 1,726 |
| The line's commit, and 67 writes to clients | 6.7 | 10.1 | 14 |
| **Newest report to client** | 20.1 | 30.7 | 1,736 |
| Acknowledgement | 13.2 | 21.2 | 39 |

The worst case is a revision that is written long after its newest report, and no pause: no request or commit took over 39 ms.
Such revisions were 0.6% of the lines in a later run on one node (seed 102, commit e4f3011). So they take
most of the slowest 1%, and the 99th percentile jumps with little cause: on a machine twice as loaded it was 87 to 105 ms
([operations.md](../docs/operations.md)). I first took that for a change in the core, on the evidence of a run that turned out to
hold a takeover. After a takeover, revisions of events up to a minute old make it seconds.

## Locating beside the write

`bench/alternatives/beside_the_write.py` gives the leader's core each report as it leaves for the log, with a guess at its id. The lines
follow at once with a checksum of the guess, and every ledger voids them unless it was right. So nothing shown can be lost.

| | After the write | Beside it |
|---|---|---|
| Newest report to client, p50 / p99 | 19 / 29 ms (seed 2, load 20) | **11 / 22 ms** (seed 102, load 18) |
| Cores on the leader's node: node and core | **0.59 + 0.13** | 0.67 + 0.15 |
| Stalls in three kills of the leader | 0.35-0.39 s | 0.36-0.38 s |
| An entry that the leader did not expect | nothing | the core restarts, and a standby takes over |

It is 8 ms faster, which was more than expected. It still lost. The target is met without it, and the ranger's wait is ten times
that in evidence. It adds a tenth of a core to the busiest machine. And any node that appends by itself spoils the guess: a backlog did
so at once, and the run with kills had one such takeover. In one of two runs with no
fault at all, the seat also moved twice. The two runs with a backlog did not finish: the benchmark lost a connection.
Making wrong guesses cheap needs a locator that can forget reports, or ids that do not come from the log.

## CPU

The profile is flat. Code that takes 60 µs a record in a tight loop took about seven times that in a node, which wakes some hundreds of
times a second with cold caches. So the cost follows the number of wake-ups, and tuning the code does little.

| Tried | Result |
|---|---|
| Moving rows as bytes, and not by NumPy's fields | 3 µs a record. Dropped. |
| Lines wait for the next entry, as reports do (`patient`) | 113 entries a second for 133, 0.07 core less, and 26 / 49 ms. Dropped. |
| 15 ms between entries (`pool-0-15`) | 108 entries, 0.1 core less, and an acknowledgement's p99 of 26 ms. Dropped. |
| Feeding a standby's core every 50 ms | 0.09 core to 0.04. Kept. |
| The leader's seat, etcd's lead and the calibrator on three machines | No saving, but while all three run, no machine has two of them. Kept. |
| Keeping the epoch in force unpacked | Each status call had unpacked up to 32 blocks: 5 ms for 16 unchanged ones. Kept. |
| Keeping recent lines without their lists of reports | Freeing them was 3-4% of a park node. Kept, with twice as many lines; the gain was not measured. |

The busiest node ends at 0.8 to 0.9 of a core, before the calibrator's work.

## History queries and backlogs

With one client asking the leader's node for history without rest, the line's commit and delivery had a p99 of 23 to 30 ms, and once 76,
where it is 10 without. A backlog without rest gave 21 to 28 ms. The query's thread competes for Python's lock. Turns of 0.1 ms in
place of 0.5 (`turn-100`) looked like the cure in one run: 14 ms. In two more pairs on a saturated machine they were worse, 159 and 241 ms
for the whole wait against 125 and 140, so they were dropped. A process for queries came later: see [write-path.md](write-path.md#history-in-a-process-of-its-own).
