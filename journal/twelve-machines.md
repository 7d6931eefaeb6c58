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
| From 20 s to the loss: computing; in the kernel; on disk; stolen; idle, % | | 42; 5; 1; 0; 53 | 57; 22; 0; 4; 16 |
| CPU a report | 77 µs | 193 µs | 270 µs |
| Of that: cores; backfill; nodes; districts; etcd | 47; 4; 9; 7; 10 | 92; 11; 54; 26; 9 | 121; 20; 80; 38; 9 |
| Mean ms: an append; acknowledging; locating; committing; delivery | 2; 5; 1; 5; 1 | 9; 32; 11; 19; 28 | 99; 130; 51; 108; 134 |

**We expected the loss to be the hard part, and it was the first minute.** The twelve machines' nodes were ready only 15 s before the load, and their children were still loading code and touching fresh memory. For the first 20 s they
spent 28% of their time in the kernel and 5% idle. Parts fell behind and were moved, and the sounds of those handovers then waited over two minutes for the backfill. Later the machines had time to spare, but
their loops, etcd and cores still waited for a processor for half as long as they ran, or longer. The last districts were those whose parts had been moved or taken over.

The site stored 14 reports more than were due. That is the benchmark's own doing: a few reports are still on the radio when the world ends, and are not counted as due.
They are now counted apart, and no stored report was one that nobody had sent.

## Twelve machines, after it

Each column is one run on other machines. The first came when about half of the changes were in. Its nodes were ready 30 s before the load, and the others' about 40 s, where the run above had 15 s.
So part of the gain in the first minute is from that, and part from hosts that stole less. Release 0.8.0 had 83 to 99.7% on seed 7404, on machines of which two to four lost a fifth or more.

| | The limit | d218a377; seed 8201 | 48b9a844; seed 7404 | 48b9a844; seed 8702 |
|---|---|---|---|---|
| Reports a second; the most that a host stole before the loss | | 114,000; 7% | 113,000; 14% | 135,000; 19% |
| Within 2 s, by half minute, % | 99.9 | 99.91, 99.91, 99.90, 99.91 | 99.79, 99.78, 99.81, 99.80 | 99.87, 99.89, 99.91, 99.90 |
| Third report to feed, in the last half minute: typical; slowest 1% | 10; 260 ms | 157; 415 ms | 201; 540 ms | 245; 962 ms |
| On time after the start, and after the loss: the last district | 0 s | 0 s | 0 s | 0 s |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 0.2; 0.3; 0.8 s | 0.2; 0.3; 0.6 s | 0.3; 0.5; 0.6 s |
| From 20 s to the loss: computing; in the kernel; on disk; stolen; idle, % | | 44; 16; 1; 2; 37 | 44; 15; 1; 3; 36 | 50; 15; 1; 2; 31 |
| CPU a report | 77 µs | 210 µs | 217 µs | 205 µs |
| Of that: cores; backfill; nodes; districts; etcd | 47; 4; 9; 7; 10 | 89; 12; 75; 26; 7 | 92; 16; 72; 27; 8 | 94; 12; 66; 25; 7 |
| Mean ms: an append; acknowledging; locating; committing; delivery | 2; 5; 1; 5; 1 | 14; 45; 11; 32; 44 | 16; 48; 13; 35; 45 | 16; 47; 17; 34; 46 |
| The witness's node, once the load had begun | | n1 | n1 | n1 |

The site is held, with a third of each machine idle. The longest stalls are those of the parts that were taken over. Why seed 8702 has twice the slowest 1% was not traced; it is in the time to publishing, and not in the delivery.

## Twenty machines

The first run came before the site of 130,000 had been held on a second seed, so that its profiles could still guide the work.

| | The limit | fb1682a6; seed 8301 | 48b9a844; seed 7405 | 400b802f; seed 8302 |
|---|---|---|---|---|
| Reports a second; the most that a host stole before the loss | | 253,000; 19% | 209,000; 10% | 209,000; 22% |
| Within 2 s, by half minute, % | 99.9 | 65, 46, 45, 67 | 84.6, 99.8, 99.6, 98.3 | 85.2, 99.6, 99.4, 99.8 |
| Third report to feed, from 30 to 60 s: typical; slowest 1% | 10; 260 ms | 2,257 ms; never | 371; 1,022 ms | 356; 1,349 ms |
| On time after the start: half; 90%; the last | 0 s | never | 8 s; 12 s; not by the loss | 8 s; 12 s; not by the loss |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 4.0; 4.7; 5.3 s | 0.5; 0.7; 3.8 s | 0.5; 0.7; 3.3 s |
| From 20 s to the loss: computing; in the kernel; on disk; stolen; idle, % | | 60; 17; 0; 5; 17 | 52; 16; 0; 2; 29 | 56; 16; 0; 3; 25 |
| CPU a report | 77 µs | work was left undone | 229 µs | 238 µs |
| Of that: cores; backfill; nodes; districts; etcd | 47; 4; 9; 7; 10 | | 84; 21; 85; 30; 7 | 95; 19; 87; 29; 7 |
| Mean ms: an append; acknowledging; locating; committing; delivery | 2; 5; 1; 5; 1 | 318; 324; 54; 251; 321 | 53; 89; 20; 64; 97 | 39; 74; 19; 52; 76 |
| The witness's moves under load | | 5 | 4 | 4 |

**The log gave first, and not the processors.** In the first run, the machine that led etcd lost a fifth and then a third of its time, and fell behind until its node was not ready. It led etcd all the same, for 143 s. Nobody gathered
records meanwhile, and every node refused reports within 8 s. [The lead now leaves such a machine](bugs/slow-machine-keeps-etcds-lead.md), and replicas get less other work.

In the second run, nearly every sound was located, and release 0.8.0 had 3, 0, 0 and 0% on time on that seed. Its count of reports was again 26 over those that were due. All 26 were reports that the radio held past the end, and none was stored twice.

The third run had the second's machines. Both miss the promise in their first 12 s, in which the load begins as a step, and in both one takeover stalled its ground for over 3 s. That stall was not traced.
Some minutes after the second run's traffic had ended, parts moved between nodes about twenty times in two minutes, which was not traced either.

## In turn with release 0.8.0, on steady cores

[Sizing](../docs/sizing.md#on-one-machine) has each run of the province. Two changes were undone after these runs, and after those of commits 48b9a844 and 400b802f on twelve and twenty machines. One was the backfill's joint searches for copies, which a takeover forgot. The other was
[the locator's vector fits](a-lighter-locator.md), which saved about 2 µs a report on a tape. The code without them was not timed.

| The median run | The limit | 0.8.0 | 426b9bcc |
|---|---|---|---|
| Typical wait; slowest 1% | 10; 260 ms | 147; 515 ms | 142; 495 ms |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 0.6; 0.7; 0.8 s | 0.6; 0.7; 0.7 s |
| CPU a report | 77 µs | 206 µs | 176 µs, which is 2.3 times the floor |
| Of that: cores; backfill; nodes; districts; etcd | 47; 4; 9; 7; 10 | 96; 12; 60; 27; 10 | 80; 8; 54; 23; 10 |
| Mean ms: an append; acknowledging; locating; committing; delivery | 2; 5; 1; 5; 1 | 9; 32; 11; 20; 40 | 9; 32; 10; 20; 28 |

The wait hardly moved, since on steady cores it is the locator's wait for evidence and the spacing of entries, and not work.

Small sites ran in turn too, three times each, at commit 1c6a0e66. Fernmoor's typical wait was 23 to 25 ms in both, on three seeds of uneven traffic through gateways. The medians of its slowest 1% were 341, 272 and 346 ms, and
are now 366, 299 and 390 ms. That is a tenth more, and only the third is outside the old release's range. It is not traced. A grove had 7 and 15 ms in both, and neither site took more CPU time.

## A power cut, a start from fixes, and a quiet reserve

Each is one run.

| Run | Commit; seed | Target | Measured |
|---|---|---|---|
| The province on six machines, all killed for 20 s at peak | 8eade0c6; 8601 | Ready in 10 s, and on time in 20 s | It was ready in 17 to 20 s. From 40 to 70 s after the start, 55% of sounds were on time. No report was lost. One host stole a third of its node's time. |
| The province on six machines, from fixes for 95% | 8eade0c6; 7407 | 90% located from 60 s | It located 22, 95, 95 and 92% by half minute, where release 0.8.0 had 21, 87, 94 and 97%. Misses were 0.32%. The machines were full, at 321 µs a report. |
| A quiet reserve on three nodes of one machine | 99430df1; 1 | 14 GB a node; 95% of first gunshots within 2 s | The nodes took 12 to 14 GB in silence, and 15 to 17 GB with sounds. Of 46 gunshots, 38 came within 2 s and one had no line. The site had not settled, and took about 3 cores a node. |

## What stands in the way

1. **The replicas' machines limit the reserve.** An append takes 39 to 53 ms there, against 16 ms at half the size. In the second run, etcd's leader ran for 0.62 of a core and waited 0.68 for one, and a third of its machine was in the kernel. The other machines were a quarter idle.
2. **A load that begins as a step is refused at first.** A node's window of reports opens by what it has stored, and opens slowly when commits are slow. That cost the reserve its first 12 s. The window also protects the beats, so it was left alone.
3. **Every node pays for the whole log.** Nodes cost 54 µs a report at the province, 69 at 130,000 arrays and 86 at the reserve, against a floor of 9. [A node by the entry](a-node-by-the-entry.md) has what is left.
4. **Lines are still objects,** at about 150 µs each against a floor of 10. [Tables would save](writing-lines-together.md) about 13 µs a report. [The locator](a-lighter-locator.md) is near its floor on a tape, and [districts](what-a-district-pays.md) cost over three times theirs.
5. **After a power cut,** 10 s passed before etcd was started, which [is not profiled](one-loaded-process.md). Then gateways that resend in order put live sounds behind the backlog.
6. **A quiet reserve's memory** is in its districts (6 GB a node), cores (5 GB) and backfills (3 GB).
