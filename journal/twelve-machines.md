# Twelve machines, and then twenty

## Questions for separate machines

One machine has too few cores for 130,000 arrays, and cannot show a host that steals time or a real network.

1. Where does the time go at 130,000 arrays on twelve machines, before the speed work of 0.9.0? Every kind of process is profiled there.
2. After each group of changes, do twelve machines hold that site through the loss of the leader? If they do not, which stage gives first?
3. Once they do, on two seeds: do twenty hold 260,000 arrays, and what gives first?
4. How much memory does a quiet reserve need, and how soon is a province on time after a power cut? Both need many cores that do nothing else, for ten minutes.

## Method

Each machine is a virtual AMD EPYC with 4 cores and 16 GB, whose host may take part of its time, and whose traffic goes through a tunnel that uses its own cores. Two further machines play the gateways, and one has
2,000 area clients and the witness, which is the client of the whole feed by which a run is scored. The site begins with its true calibration, and every process of its leader is frozen for good at 65 s.
The commands are those of [Sizing](../docs/sizing.md#method). The limit is counted as in [Where a province's time goes](where-the-time-goes.md#the-limit).

## Before the speed work

This is commit 3272ed1e. The province ran on one idle machine, with four cores for each node. Four of the twelve machines were profiled for 25 s.

| | The limit | 65,000 arrays on one machine; seed 8101 | 130,000 on twelve; seed 8201 |
|---|---|---|---|
| Reports a second | | 60,000 | 114,000 |
| Within 2 s, by half minute, % | 99.9 | 99.9, 99.9, 99.9, 99.9 | 61, 97.7, 96.0, 99.9 |
| Third report to feed, in the last half minute: typical; slowest 1% | 10; 260 ms | 139; 402 ms | 313; 1,151 ms |
| On time after the start, by district: half; 90%; the last | 0 s | 0; 0; 0 s | 15 s; 49 s; not by the loss |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 0.6; 0.7; 0.7 s | 0.8; 1.0; 1.4 s |
| On time after the loss: half; 90%; the last | under 1 s | 0; 0; 0 s | 2; 17; 30 s |
| From 20 s to the loss: computing; in the kernel; on disk; stolen; idle, % | | 42; 5; 1; 0; 53 | 57; 22; 0; 5; 16 |
| CPU a report | 77 µs | 193 µs | 270 µs |
| Of that: cores; backfill; nodes; districts; etcd | 47; 4; 9; 7; 10 | 92; 11; 54; 26; 9 | 121; 20; 80; 38; 9 |
| Mean ms: an append; acknowledging; locating; committing; delivery | 2; 5; 1; 5; 1 | 9; 32; 11; 19; 28 | 99; 130; 51; 108; 134 |

**We expected the loss to be the hard part, and it was the first minute.** The twelve machines' nodes were ready only 15 s before the load, and their children were still loading code and touching fresh memory. For the first 20 s they
spent 28% of their time in the kernel and 5% idle. Parts fell behind and were moved, and the sounds of those handovers then waited over two minutes for the backfill. Later the machines had time to spare, but
their loops, etcd and cores still waited for a processor for half as long as they ran, or longer. The last districts were those whose parts had been moved or taken over.

The site stored 14 reports more than were due. That is the benchmark's own doing, and probably explains the 26 of an earlier run too: a few reports are still on the radio when the world ends, and are not counted as due.
They are now counted apart, and no stored report was one that nobody had sent.
