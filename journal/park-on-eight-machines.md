# The park on eight machines

These runs are of release 0.3.0, which had one arbiter and one calibrator. They are of commit 1f4da2c unless another is named.
The machines had four cores each. [The ladder](ladder.md) has the runs of the design that followed.

## Twenty minutes from a cold start

There are no ties. The park has eight machines of which five are replicas, four players on a ninth, and 2,000 clients on a tenth,
each watching 2 km by 2 km. The leader's machine is destroyed at about 15 minutes, and its node does not return. Fernmoor has three
2-core machines, the same driver with 200 clients, and no fault. Recall and waits are of the sounds after the cold start, at one further
client that takes the whole feed. Bold figures miss their target.

| | Target | Park, seed 6514 | Park, seed 6510 | Fernmoor, seed 6510 |
|---|---|---|---|---|
| Reports a second | | 15,800 | 22,000 | 580 |
| Reports lost; stored twice | 0; 0 | 0; 0 of 19.0 million | 0; 0 of 26.4 million | 0; 0 of 693,350 |
| Breaches of the order | 0 | 0 | 0 | 0 |
| Cold start, to 90% in one frame | 400 s; Fernmoor 120 s | 294 s | **never** | 79 s |
| Ellipse misses, all revisions; first ones | 5% | 0.47%; 0.85% | **58%; 53%** | 0.60%; 0.92% |
| Within 2 s of the third report | 99% | 99.95% | **48%** of all sounds | 99.96% |
| Within 2 s of the sound; the floor | within one point | 99.40%; 99.82% | **45%**; 99.81% | 99.23%; 99.39% |
| Recall, from 4 arrays; from 3 | 99.5%; 99% | 99.98%; 99.95% | **69%; 69%** | 99.99%; 99.95% |
| Ghosts; twins | 0.5%; 1% | 0.07%; 0.27% | 0.19%; **1.9%** | 0.05%; 0.23% |
| Area clients' lines missed, of those due to 200 of them | 0 | 0 of 1,027,348 | 0 of 297,597 | 0 of 820,887 |
| Stall at the loss | 1 s | 0.70 s | 0.69 s | |
| Third report to feed, p50 / p99 | 30 / 400 ms; Fernmoor 25 / 150 ms | **77 / 468 ms** | **minutes** | **46** / 99 ms |
| Acknowledgement, p50 / p99 | p99 25 ms | 32 / **93 ms** | 35 / **120 ms** | 27 / **55 ms** |
| Median error of an array; of a final fix | | 2.3 m; 3.2 m | 78 m; 45 m | 0.74 m; 1.9 m |
| Median final semi-major axis | | 56 m | 62 m | 16 m |
| Largest process, the calibrator | 2 GB | 1,610 MiB | **2,024 MiB** | 456 MiB |
| CPU a report, all the nodes' processes | 1.3 × Fernmoor's | 0.62 ms | 0.46 ms | 3.6 ms |
| Share of each machine that they use; with the tunnel | Fernmoor 50% | 24 to 40%; 30 to 51% | 22 to 59%; 30 to 68% | 34 to 36%; **50 to 51%** |

Most of Fernmoor's cost is that of requests and log entries, which the park spreads over more reports.

On seed 6514 the recording machine's disk filled, and its whole-feed client was started again at 736 s. The earlier lines were read
back afterwards. So its waits are of the last 460 s, which include the loss. By the area clients' receipts, 99.95% of all sounds
after the cold start were also within 2 s of their third report. Apart from the loss, the longest stall in those 460 s was 0.89 s.

**Seed 6510 gave wrong answers.** Two tries at linking gave nothing. The third, at 414 s, published two frames with half the arrays.
One was right, and the other had 1,249 of its 4,087 arrays over 50 m out. At 939 s they were joined and grown to 17,865 arrays, of which
4,758 were over 50 m out and some a kilometre. The map's audit withheld none of it, and it had not mended by the end.
The linker had been given only 120 reports of each array, false ones included. Commit 5f5aeb9 lifts that limit and links later:
[journal/link-screen.md](link-screen.md) has the calibrator's figures with it. A replay of that world's first 400 s then had a cold start of 291 s,
0.48% misses, 99.73% recall and no array over 50 m out. It left 0.15% ghosts, was 1.3 points under the floor, and peaked at 2,149 MiB. A live park's memory has not been measured with it.
Live runs of seeds 6501 and 6505, at earlier commits, are in [journal/scale.md](scale.md).

| Cores busy in the park, seed 6514, before the loss | Node | Core | Backfill | Calibrator | etcd |
|---|---|---|---|---|---|
| The leader's machine | 0.7 | 0.5 | 0.7, while it has debts | | not a replica |
| Any other | 0.5 to 0.8 | 0.3 to 0.6 | | 0.9, on one | 0.2 on a replica; 0.4 on etcd's leader |

## Load against machines

Each point is one run of 60 s with seed 6513, the true calibration, no fault, and one area client for ten arrays. Up to five machines
are replicas. A load is *held* if 99% of sounds are located within 2 s of their third report. It is *late for the sound* if the share
within 2 s of the sound itself is over a point below the floor. A cell has that first share, and the wait's p50 / p99.

| Arrays | Reports a second | 1 machine | 3 | 5 | 8 |
|---|---|---|---|---|---|
| 10,000 | 7,200 | 99.91%, 67 / 312 ms | | | |
| 20,000 | 14,500 | 99.94%, 315 / 1,077 ms, late | 99.94%, 143 / 363 ms | 99.94%, 126 / 354 ms | 99.92%, 39 / 202 ms ¹ |
| 30,000 | 22,000 | | 99.93%, 623 / 1,534 ms, late | 99.93%, 187 / 892 ms, late | |
| 40,000 | 29,500 | | **overwhelmed** | **85.6%**, 1,052 / 2,778 ms | |
| 60,000 | 44,600 | | | **overwhelmed** | **87.3%**, 923 / 3,118 ms; and 99.95%, 181 / 1,062 ms, late ¹ |

¹ This run is of commit 5bb7b9a and seed 6503, which has 16,300 reports a second from 20,000 arrays and 47,500 from 60,000. The run of 20,000 lasted 100 s.
The eight were other machines than the five. Between the two runs of 60,000, the commit, the seed, two machines and the hour all
changed, and CPU a report rose by a quarter. Which was the cause is not known.
The overwhelmed runs could not be scored.

## Ceilings

**What gives first is each node's event loop**, since every node applies every record. More machines share out the locating, the
gateways and the clients, but not that. Cores busy on eight machines with 60,000 arrays:

| What | The run that held | The run that did not | Alone it carries |
|---|---|---|---|
| A node's process, whose loop can have one | 0.6 to 0.95 | 0.75 to 1.05; over 0.9 on seven | |
| The leader's core, with the arbiter | 0.56 | 0.81 | |
| Another core, with two or three of the eight parts | 0.7 to 1.1 | 0.8 to 1.3 | |
| etcd; where it leads | 0.2; 0.4 | 0.2; 0.4 | [1,500 entries a second within 10 ms](figures-of-components.md#the-log-alone) |
| The feed's fan-out, to 750 clients a node | under a tenth of a node's time | | [2,000 area clients for 13% of a loop](earlier-figures.md#speed-of-the-feed) |

Memory gives too. Each part's locator has room for every array of the site, and a core that has just started holds all the parts. It then
takes up to 2.7 GB at 40,000 arrays, and 2.9 to 3.7 GB at 60,000. Nothing larger was run, and nothing above 20,000 from a cold start.

## A crowd, and a new machine

| On eight machines | Commit, seed | Result |
|---|---|---|
| Nine tenths of the sounds move at once into a twentieth of the park (`--crowd-at 40 --duration 100`) | 3e7f232 with 8115cf4's change, 6503 | The parts go from four to six, and keep up: the median wait goes from 37 to 57 ms. But at 18 times Fernmoor's density only **91.7%** of sounds are located, and 91.1% within 2 s. Over the whole run, ghosts are **1.3%**, twins **1.5%**, and ellipse misses 1.9%. |
| The eighth starts with an empty disk, 380 s into a cold start | 5bb7b9a, 6505 | It is ready after 13 s, and has two parts within 25 s. The feed's longest gap is 0.36 s. Recall is as before, and twins over the run are 0.17%. Gateways and clients stay with the nodes that they have. |

## Replay

`soundfix simulate park --duration 420 --seed 6511 --out W`, then `replay` and `score`, on one 8-core machine.

| | Park | Fernmoor |
|---|---|---|
| Reports | 7.8 million | 261,000 |
| Wall time; CPU time | 677 s; 1,561 s | 24 s; 31 s |
| CPU a report | 201 µs, **1.7 times** Fernmoor's | 117 µs |
| Largest process | 1,896 MiB | 368 MiB |
| With `--workers 1`, against a default run; the park's pair on another machine | the same bytes; **2,911 MiB** | the same bytes; 436 MiB |
| Cold start | 293 s | |
| Ellipse misses; ghosts; twins; recall from 4 arrays | 0.39%; 0.11%; 0.11%; 99.86% | |

The ratio was 2.3 on a machine whose every core was busy, and 1.4 at commit 4ad6b28 with seed 6502.

Replay keeps the reports and the feed in temporary files under `TMPDIR`, at 80 bytes a report. From 100,000 reports it runs the calibrator
in a process of its own, and a large site shares its locating and backfill. It keeps **2.3 cores busy** on average, since reading the
file, the arbiter and much of a cold start are serial. Memory grows with the number of events: 18 minutes of the park took
**2.5 GB**, and 3.4 GB for a moment (4ae0cf2 with f3836c5's change, seed 6504). A recording with no `received` is ordered in memory.
