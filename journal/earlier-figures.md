# Figures of earlier releases

The manual once held these tables. They were measured on the releases that they name, and not since, so they are a
record and no claim about today's code. The [glossary](../docs/glossary.md#in-the-figures) defines the measures.

## Spacing of arrays

From `python -m bench.field_guide spacing horn --seeds 5 --first-seed 6710`, shortly before release 0.3.0. Each figure
is the median of five worlds, with the worst in brackets.

| Spacing | Arrays per km² | Sounds located | Median error | 95% within | Calibrated after |
|---|---|---|---|---|---|
| 200 m | 25 | 100% | 1.5 m | 5 m | 1½ min (1½) |
| **275 m** | 13 | 99.7% (99.5) | 1.9 m | 8 m | 1½ min (2) |
| 350 m | 8 | 97% (94) | 2.6 m | 13 m | 1½ min (2) |
| 425 m | 5.5 | 90% (85) | 3.6 m | 17 m | 3 min (4) |
| 500 m | 4 | 78% (66) | 5.0 m | 27 m | 4 min (9) |

The site is 9 km², untied, with 2.5 sounds a second. At most 2.7% of ellipses missed. Do not go past 350 m, or many sounds go unlocated.

## The horn walk

| Walk through 60 arrays on 4.5 km² | A blast every | Takes | Arrays calibrated |
|---|---|---|---|
| **Lanes 400 m apart, and 200 m past the edge** | 30 s | 5.7 h | 98% (93) |
| Lanes 400 m apart | 30 s | 4.0 h | 97% (97) |
| Lanes 400 m apart | 60 s | 4.0 h | 97% (90) |
| Lanes 800 m apart | 30 s | 2.2 h | 90% (83) |
| Lanes 800 m apart | 60 s | 2.2 h | 83% (82) |
| One straight track | 30 s | 0.6 h | 10% (7) |

Lanes place the arrays to 2 or 3 m. With wide lanes and few blasts, one world had an array over 50 m out.

## Rounding in radio frames

| `grove`, untied, 600 s | Median error | 95th percentile | Outside the ellipse | Recall |
|---|---|---|---|---|
| First generator, JSON | 2.79 m | 10.3 m | 0.6% | 99.9% |
| The same through frames | 2.74 m | 10.4 m | 0.9% | 99.9% |
| Second generator, JSON | 2.05 m | 9.7 m | 1.0% | 99.9% |
| The same through frames | 2.04 m | 9.7 m | 1.1% | 99.9% |

Means over seeds 100 to 103, on release 0.4.0 or earlier, from `python -m bench.rounding grove --seeds 4 --first-seed 100 [--generator second]`.

## Speed of the feed

The wait runs from a node's applying a line to a client's reading it, over loopback. Last measured on release 0.4.0 or earlier, with
`python -m bench.fan_out SITE --clients N --duration 10 --seed 101` on a busy, shared AMD EPYC machine, with all clients on one node.

| Load | Clients | Median | 99% | Event loop busy (with no clients) |
|---|---|---|---|---|
| `fernmoor`: 90 lines/s, every client takes all | 200 | 2.6 ms | 8.9 ms | 28% (10%) |
| The same | 2,000 | 20 ms | 53 ms | 86% (10%) |
| `park`: 2,250 lines/s, each client watches 2 km by 2 km | 250 | 0.2 ms | 0.5 ms | 28% (28%) |
| The same | 2,000 | 0.6 ms | 1.8 ms | 41% (28%) |

## Bounds on time

Each world has 49 arrays, and outages, reboots, steps, restarts and withdrawals in any order, at any rate of sounds.

    python -m bench.any_order --first-seed 7100 --seeds 100
    python -m bench.any_order --first-seed 7200 --seeds 40 --slow-links [--ages]

| | 100 worlds | 40 with links that turn slower by 0.5 to 30 s | The same, with stated ages |
|---|---|---|---|
| Lines | 326,008 | 133,198 | 131,550 |
| Lines whose `time` is over 1 s out | 798 | 6,595 | 425 |
| Lines whose bounds miss the truth | 2 | 2,215, in 7 worlds | 44, in 2 worlds |
| Lines that are of no one shot | 18 | 8 | 8 |
| Width of last revisions: median, p90, p99 | 0.96, 1.5, 3.7 s | 0.97, 1.6, 19 s | 0.96, 1.5, 2.0 s |
| Last revisions over 10 s wide | 0.6% | 3.1% | 0.4% |
| Recall of shots that five arrays reported | 100% | 99.996% | 99.996% |
| Shots left published twice | 424, of which 421 in one world | 781 | 129 |

That table is of commit ddcd4a3, which did not allow for unseen lags, or repair the step that doubled 421 shots. [Limits](../docs/limits.md) has today's rates.
With unseen lags, the same bounds were worked out from recordings of other worlds:

| Worlds | Bounds that miss the truth | Width: median, p90 | Over 10 s wide |
|---|---|---|---|
| 30 with slow links (7310 to 7339) | 0 of 99,917 | 1.5, 46 s | 22% |
| 15 without (even seeds from 7110 to 7138) | 0 of 46,544 | 1.2, 21 s | 17% |

In the scenario `year` they are 1.7 s wide until the first round of battery changes, and 47 s from then on.

## Faults on separate machines

These are of release 0.4.0, and have not been measured since on separate machines. A site of [several parts and districts](#faults-among-parts-and-districts) has newer ones.
Three separate 2-core virtual machines a site, with the load and 200 feed clients on a fourth. Each world has 800 arrays, eight ties
and about ten minutes of live sound. The two `fernmoor` runs have 14 faults, one every 30 s from 210 s: 4 kills and 4 pauses aimed at
the leader, etcd's leader or the calibrator, and a power loss and a partition for each machine. In `rain`, the leader's machine is
killed 26 s into the heavy rain. Bold figures miss their Must. The [journal](fault-check.md) has every run.

| | `fernmoor --even` | `fernmoor`, uneven, after 480 s of backlog | `rain --arrays 800 --even` |
|---|---|---|---|
| Seed | 7204 | 7205 | 7117 |
| Rules broken, of 22 | 0 | 0 | 0 |
| Ellipse misses, worst share (5%) | 0.85% | 0.59% | 1.36% |
| Median final semi-major (15 m; 50 m in `rain`) | 12.7 m | **16.8 m** | 11.5 m |
| Recall, three arrays, when dry (99%) | 99.98% | 99.91% | 99.97% |
| Ghosts when dry (0.5%); twins (1%) | 0.02%; 0.21% | 0.06%; 0.13% | 0.11%; 0.26% |
| Cold start (120 s on even traffic) | 75 s | 75 s after the backlog's 480 s | 105 s |
| Within 2 s of the third report, round the faults (99%) | 99.98% | 99.91% | See below |
| Within 2 s of the sound, when dry; the floor | 99.47%; 99.68% | 98.57%; 99.44% | 99.25%; 99.54% |
| Longest stall at any client (1 s) | 0.80 s | 0.81 s | 0.63 s |
| Restart to ready (10 s) | 6.5 s | 6.0 s | 7.1 s |
| Largest process | 547 MB | 735 MB | 495 MB |
| Dry seconds with no fault, for the rows below | 107 | 107 | 270 |
| Third report to feed, p50 (25 ms); p99 (150 ms) | **68**; **187** | **105**; **407** | **57**; **561** |
| Acknowledgement, p50 (27 ms); p99 (51 ms) | **37**; **97** | **52**; **150** | **28**; **99** |
| Servers busy | 38 to 65% | 57 to 78% | 50 to 65% |

The two spells of that `rain` run, each by itself:

| | Heavy rain at peak, with the kill | Steady rain off peak | Both, as the score pools them |
|---|---|---|---|
| Length; reports a second; real sounds | 61 s; 4,484; 1,774 | 155 s; 1,906; 765 | |
| Ellipse misses (5%) | 1.14% | 2.25% | 1.36% |
| Ghosts (2%) | 0.57% | 1.53% | 0.85% |
| Recall, three arrays (90%) | 97.5% | **89.5%** | 95.1% |
| Located within 2 s of the third report, marked or not (99%) | 99.54% | **98.70%** | 99.30% |
| The same, or marked delayed | 100% | 100% | 100% |
| Third report to feed, p50; p99 | 124 ms; 1.6 s | 58 ms; 3.1 s | |
| Answers of 429; longest from due to acknowledged | 0; 1.4 s | 0; 0.3 s | |

- On the uneven site the ellipses are wider than 0.3.0's. A replay of that world gives a median final semi-major of 15.4 m, against 13.7 m.
- The machines were AMD EPYC, with speeds that differ by up to a factor of two and change within an hour. Their traffic went through
  tunnels on the same two cores. Release 0.3.0 had waits of 51 and 120 ms on such machines, with even traffic.
- A client waits 0.6 s before it leaves a silent node, which is most of each longest stall.
- The check exits with 1 on all three runs, for the bold figures and for bounds that are stricter than the Musts. Those include an
  acknowledgement's p99 of 25 ms, servers at most half busy, and 0.1% of ghosts left, where `rain` left 0.16%.
  The bounds round a fault count a sound that is never located as late, even in rain. They gave 3.1% there.

These limits were measured on release 0.3.0, and not since. The same goes for five replicas, bad and slow disks, wrong clocks, the
runbook, upgrades and overload, in all of which every rule held. The [journal](fault-check.md#release-030) has those figures.

| Case | Cost |
|---|---|
| No majority | Nothing is published. A power cut of 6 s to every machine stops the feed for 12 to 14 s. Its sounds are located afterwards, and marked as delayed. |
| Two silent machines of five | A stall of 1.3 s, since a client may wait twice |
| Only the leader's core loops without end | A stall of 2.4 s, since it cannot be told from a busy one |
| An empty, old or damaged disk | Up to 14.3 s until that node is ready |
| 13,000 arrays in four parts on three nodes, all on one busy 32-core machine | One of eight faults stalled the feed for 1.16 s |

## Faults among parts and districts

These runs of `cut_site` were on one 32-core machine, beside other work. All were made before release 0.6.0. The others are of slightly earlier code, before the stitch
closed steps in height, and their nodes' cores were about 90% busy. The counts round faults leave out the cold start, and the power cut to all nodes.

| | Uneven, seed 45 | Uneven, seed 41 | Uneven, seed 42 |
|---|---|---|---|
| Faults; reports; lines | 20; 486,884; 51,236 | 20; 498,335; 54,206 | 23; 536,327; 51,907 |
| Rules broken | 0 | One, [since mended](bugs/region-goes-back-in-time.md) | 0 |
| Ellipse misses, worst share (5%) | 0.45% | 0.45% | 0.42% |
| Median final semi-major (15 m) | 11.2 m | **15.4 m** | 13.6 m |
| Recall, three arrays, with the cold start (99%) | 99.95% | 99.93% | 99.78% |
| Twins ever (1%); left (aim 0.2%) | 0.19%; 0.00% | 0.90%; 0.18% | 0.75%; 0.31% |
| Within 2 s of the third report, round the faults (99%) | 99.77% | 99.77% | 99.40% |
| Longest stall of the whole feed (1 s) | 0.62 s | 0.65 s | 0.62 s |
| Restart to ready (10 s) | 9.5 s | 8.1 s | **14.6 s** |
| Cold start, under faults | 149 s | 146 s | 408 s |

- In the first run there were up to seven parts, and six districts became twelve and then two. The power cut to all nodes stopped the feed for 17 s.
- The check exits with 1 on all three, since the bounds on waits with no fault are missed. In the first, the third report took 30 ms to the feed, and 161 ms at p99.
- Most of the earlier twins came while the districts' maps were young. Two neighbours then disagreed at their border, and the arrays of each made an event of one sound.
  Such pairs are not always looked at again when the maps improve.
- In a run with `--even` and seed 44, `starve-core:all` made 815 of 1,306 sounds late. All of them were located in the end.

## The cold start

Last measured on release 0.4.0 or earlier.
On one core of a shared AMD EPYC. Ranges are over the seeds.

### Time to a map

`python -m bench.time_to_map fernmoor --uneven --seeds 6211 6212 6213 6214 6215 6216 --duration 450`, and so on.
It runs the calibrator alone, and judges the map's shape, not its scale. The *floor* is when nine arrays in ten
had each heard eight spots.

| World | Seeds, `--duration` | Floor | 25% published | 90% published | Worst array | CPU |
|---|---|---|---|---|---|---|
| `grove` | 6211-6215, 400 | 36-60 s | 48-80 s | 48-80 s | 13 m | 1 s |
| `fernmoor` | 6211-6215, 150 | 35-44 s | 61-86 s | 65-88 s | 13 m | 4-13 s |
| `fernmoor --uneven` | 6211-6216, 450 | 74-212 s | 77-101 s | 87-261 s | 22 m, but one 67 m | 9-43 s |
| `camps` | 6211-6215 | 192-452 s | 54-132 s | 269-411 s | 18 m, but one 70 m | 19-59 s |
| `quiet` | 6211-6215 | 383-531 s | 199-251 s | 463-560 s | 21 m, but one 83 m | 1-3 s |

A quiet site of 60 arrays needs 110-220 sounds in all.

### The linker alone

`python -m bench.cold_start fernmoor --seeds 6211 6212 6213 6214 6215 --windows 45 60 120`. Errors are medians
against six neighbours. An array is *misplaced* if it is more than 100 m, 25° of heading, 45° of tilt or 0.3 s out.

| Reports of | Placed, of 800 | Largest frame | Misplaced | Position | Clock | Time |
|---|---|---|---|---|---|---|
| 45 s | 559-697 | 57-346 | 0 | 2.1-3.8 m | 2-4 ms | 2-3 s |
| 60 s | 696-765 | 161-748 | 0-1 | 1.6-3.1 m | 2-3 ms | 1-2 s |
| 120 s | 793-800 | 781-798 | 0 | 1.1-1.9 m | 1-2 ms | 2 s |

`--stress` adds faults: no times of receipt, clocks in 1970, arrays upside down, more noise, other scales,
and reports that share nothing.

## The geometry solver

Last measured on release 0.4.0 or earlier.
All on one thread of a busy 32-core AMD EPYC.

The solver alone, from a rough start, with the true grouping, 4% echoes and wrong matches, and about six sounds an array (seed 101):

| Arrays | `refine` | Peak memory | Median error, with no scale fitted | Of shape alone | Against neighbours: on a border, inside |
|---|---|---|---|---|---|
| 800 | 0.7 s | 0.3 GB | 0.9 m | 0.8 m | 0.44 m, 0.46 m |
| 20,000 | 24 s | 1.5 GB | 3.6 m | 1.4 m | 0.81 m, 0.82 m |

At 800 arrays, nine in ten sampled sigmas of bending are 0.83 to 1.14 of those from the exact inverse.

A replay of `fernmoor`, without reading and writing files (seeds 6201 and 6202):

| Span | Times real time | The calibrator's share |
|---|---|---|
| the first 200 s | 13 and 14 | 77% |
| the next 1,000 s, calibrated | 37 and 33 | 47% |

`weather`, two parts joined by a thin strip (seeds 6201 to 6205 of both generators):

| | Worlds | 90% calibrated in one frame | Arrays' median error | Final semi-major | Ellipse misses | Within 2 s of the third report |
|---|---|---|---|---|---|---|
| joined, without ties | 9 | 95 to 687 s | 4 to 31 m | 14 to 84 m | 0.6 to 1.3% | 99.7% or more, from then on |
| joined, with eight ties | 8 of those | 95 to 507 s | 2.5 to 6.5 m | 15 to 26 m | 0.8 to 1.3% | 99.8% or more |
| left as two frames | 1 | | 1.0 m | 13 m | 2.0% | 93.2%, counted from the first second |

```sh
soundfix simulate fernmoor --seed 101 --duration 600 --out short
python -m bench.stitching short stitched    # for 20,000 arrays: park, --duration 240
python -m bench.geometry_honesty --exact short
soundfix simulate fernmoor --seed 6201 --out world
python -m bench.calibrator_cost world
python bench/scenarios.py weather --seeds 5 --first-seed 6201 --generator both
python -m bench.peers.geometry short        # against GTSAM, which it needs
python -m bench.other_physics               # whole replays, under other laws of air, echo and noise
```

## Clocks that step together

Seeds 2000 to 2004 of both generators (2010 to 2014 for `namesakes`), with 150 arrays, in release 0.4.0. Each cell is the median of ten worlds, and the worst.

    python bench/scenarios.py steps leap --seeds 5 --first-seed 2000 --generator both --brief

| Scenario | Ties | Misses, % | Median semi-major, m | Recall, % | Ever published twice, % | Left so, % |
|---|---|---|---|---|---|---|
| `steps` | 0 | 0.6, 0.9 | 19, 67 | 99.97, 99.92 | 0.6, 0.8 | 0.02, 0.09 |
| | 8 | 0.6, 0.9 | 13, 17 | 99.97, 99.89 | 0.6, 0.8 | 0.02, 0.09 |
| `leap` | 0 | 0.6, 0.8 | 19, 22 | 100, 99.95 | 0.2, 0.4 | 0.01, 0.07 |
| | 8 | 0.5, 0.7 | 13, 14 | 100, 99.95 | 0.2, 0.4 | 0.02, 0.09 |
| `namesakes` | 0 | 0.6, 0.8 | 20, 20 | 99.95, 99.83 | 0.2, 0.4 | 0.03, 0.05 |
| | 8 | 0.5, 1.2 | 13, 17 | 99.94, 99.89 | 0.2, 0.4 | 0.03, 0.05 |

    python -m bench.clock_steps 0.5:0.05 0.5:-0.07 0.5:0.1 0.25:-0.1 0.5:0.07:district --arrays 100 --seed 11001

| Seeds 11001 and 11002, 600 s; recall was 100% | Misses, % | Ever published twice, % | Left so, % |
|---|---|---|---|
| Half the clocks, by 0.05 s | 0.7, 0.5 | 0.9, 0.7 | 0.2, 0.1 |
| by -0.07 s | 0.8, 1.1 | 0.8, 1.0 | 0.1, 0.3 |
| by 0.1 s | 0.7, 0.6 | 0.8, 1.0 | 0.1, 0.1 |
| A quarter, by -0.1 s | 0.6, 0.4 | 1.0, 0.6 | 0.2, 0.1 |
| One half of the ground, by 0.07 s | 0.9, 3.3 | 0.7, 1.4 | 0.2, 0.6 |

## Slow sites

Two worlds of each case, without ties, in release 0.3.0. All but `rollout` begin with 400 s of peak traffic, which is not scored. They have 120 arrays, and in
`daily` and `hourly` all crystals share a drift of 8 ppm.

    python -m bench.slow_sites --seeds 2 --first-seed 6300

| Case | Sounds | Misses, % | In the worst 500 lines | Recall, % | Median error, m | Time's error, p95, s |
|---|---|---|---|---|---|---|
| `rollout` | The scenario: 3 days | 0.9, 0.8 | 9.6, 5.8 | 99.7, 99.8 | 5.4, 3.8 | 0.18, 0.21 |
| `daily` | 6 sounds a day for 20 days | 1.6, 1.7 | 1.6, 1.7 | 100.0, 100.0 | 7.4, 8.5 | 0.75, 0.28 |
| `hourly` | 1 an hour for 10 days | 1.4, 0.8 | 1.4, 0.8 | 100.0, 100.0 | 6.6, 6.0 | 0.27, 0.30 |
| `trickle` | 12 an hour for 3 days | 0.2, 0.2 | 0.8, 0.4 | 99.9, 100.0 | 3.4, 3.2 | 0.19, 0.16 |
| `churn` | The same, with reboots, steps and moves | 0.7, 0.5 | 1.8, 1.4 | 100.0, 100.0 | 3.4, 2.7 | 0.11, 0.05 |
| `front` | 100 an hour, with a cold front | 0.3, 0.3 | 0.8, 0.8 | 100.0, 99.9 | 2.7, 2.0 | 0.03, 0.03 |
| `spells` | 100 an hour, between three busy spells | 0.2, 0.3 | 1.0, 0.8 | 100.0, 100.0 | 2.6, 2.5 | 0.07, 0.03 |
| `brink` | 2,800 an hour | 0.8, 0.7 | 2.4, 2.4 | 100.0, 100.0 | 2.5, 2.3 | 0.06, 0.05 |
| `large` | 670 an hour on 800 arrays | 0.2, 0.2 | 1.0, 1.2 | 100.0, 100.0 | 2.4, 2.3 | 0.06, 0.11 |

With `--restart-hours 7`, the misses were 0.9 and 0.8% on `rollout`, and 1.9 and 1.4% on `hourly`.

## Reboots, moves and turns

Seconds from a change until a location cites the array, at 800 arrays and peak rate. Ranges are over three seeds of both generators, without ties, in release 0.4.0:

    python bench/scenarios.py churn --generator both --ties without --first-seed 7000 --seeds 3 --json runs.jsonl

| Change | Median | 9 in 10 | Worst |
|---|---|---|---|
| Reboot, singly or by the district | 9-16 | 13-27 | 36 |
| Move of 10 to 500 m | 32-41 | 44-66 | 88 |
| Turn | 29-39 | 44-66 | 152 |

Seconds until a new clock or placement is published, on seed 6300 of all three generators, with 200 arrays and 1,200 s, in release 0.3.0:

    python -m bench.churn WORLD...

| Change | Relearned | Median | 9 in 10 |
|---|---|---|---|
| The whole site reboots | 600 of 600 | 8-13 | 18-28 |
| Step of 20 or 40 ms | 36 of 36 | 13-40 | 27-57 |
| Step of 10 ms | 17 of 18 | 38-81 | |
| Step of 5 ms | 4 of 18; the rest are followed | | |
| Move of 10 m, with the same heading | 16 of 18; two passed for clock steps | 27-65 | 38-89 |
| Turn of 10° | 18 of 18 | 24-51 | 51-57 |

Left calm, those worlds had 5, 4 and 6 clocks split needlessly, and no array shown as `suspect`.

Relearning takes sounds, not time. With 120 arrays and 12 sounds an hour, a reboot took 35 minutes and a move 9 hours (medians of one world).

## Corrupted maps

`python -m bench.corrupted_feed --seeds 11003 11004 11005` corrupts the calibration of 150 arrays at peak, in the middle of a replay with ties.
The calibrator resumes from it with no earlier reports. The table is of release 0.5.0, which did not widen ellipses. A line is *bad* if its ellipse misses or its sound is published twice.

| A fifth of the site, unless stated | Bad in the first 15 s, % | Seconds until under 5% are, for good | Misses in the whole run of 280 s, % |
|---|---|---|---|
| Shifted by 20 m | 18, 12, 2 | 55, 51, 0 | 3.8, 2.7, 0.6 |
| by 40 m | 29, 14, 6 | 45, 33, 46 | 2.6, 1.8, 1.1 |
| by 200 m | 29, 18, 23 | 17, 16, 38 | 1.6, 1.3, 4.1 |
| Half the site, by 120 m | 45, 40, 57 | 16, 47, 16 | 2.6, 2.5, 4.4 |
| A scattered third, by 120 m | 45, 29, 39 | 51, 45, 52 | 2.9, 2.5, 3.0 |
| Turned by 5° | 32, 19, 21 | 17, 16, 51 | 1.7, 1.3, 4.5 |
| Stretched by 8% | 34, 12, 14 | 51, 51, 61 | 3.5, 1.9, 4.2 |
| by 30% | 27, 14, 16 | 31, 66, 55 | 2.1, 1.6, 2.8 |
| A slit of 150 m, from the middle to the rim | 49, 52, 62 | 41, 50, 47 | 4.0, 5.7, 5.4 |
| Clocks 60 ms out | 3, 8, 4 | 46, 122, 4 | 1.2, 2.2, 0.5 |
| 0.15 s out | 8, 10, 9 | 23, 32, 24 | 0.6, 0.8, 1.0 |
| The same, for a scattered 40% | 19, 23, 23 | 16, 18, 16 | 0.3, 0.6, 1.0 |
| The whole site's speed of sound 25% low | 32, 35, 39 | 16, 17, 16 | 1.4, 2.3, 3.0 |

The harm ended within 30 s in 16 of the 39 runs. Recall was at least 99.7%, except with the wrong speed of sound: that site is withheld for
about two minutes, which outlasts the run. A shift of 10 m, clocks 30 ms out and a smooth bend of 30 m leave under 2% of lines bad.
`python -m bench.corruptions` times the calibrator alone, by the arrays that are wrong.

A park of 20,000 arrays (seed 7101) was started cold with 38% false detections and directions 6.3° out. It published 18,729 arrays in one frame
at 284 s, and in the 375 s that were run none was over 50 m out.

The checker takes about a sixth of the calibrator's time at peak. In over 30 worlds with rain, birdsong, saws, thunder, camps, mountains or islands it took nothing out.

## The locator

`python -m bench.locator WORLD...` gives the locator the true geometry and clocks, and lets it learn its noise laws.
Shares are in per cent. The wait runs from an event's third true report, and its median is 0 in every row.
"Second" is the independent generator, `bench.second_world`. "Third" is `bench.third_world` with `duration_s=800` and the
switches of that case in `bench/other_physics.py`. The seeds were not used for tuning, and the code is that of release 0.3.0.

| World | Misses: all, first, final, worst kind | Ghosts: ever, left | Twins: ever, left | Recall: 4+, 3+ | Wait p99 | First: p95 error, semi-major | Final over the oracle: error, area |
|---|---|---|---|---|---|---|---|
| `fernmoor` 6111 | 1.7, 1.5, 2.1, 2.7 | 0.07, 0.01 | 0.24, 0.04 | 99.99, 99.96 | 0 ms | 16 m, 16 m | 1.07, 1.4 |
| `fernmoor` 6112 | 1.2, 1.1, 1.5, 2.5 | 0.03, 0.00 | 0.11, 0.02 | 100.00, 99.98 | 0 ms | 11 m, 12 m | 1.07, 1.8 |
| `fernmoor` 6111, uneven, 900 s | 1.4, 1.4, 1.6, 2.1 | 0.10, 0.02 | 0.20, 0.02 | 99.97, 99.94 | 10 ms | 16 m, 17 m | 1.07, 1.6 |
| `grove` 6111 | 1.7, 1.2, 1.7, 2.0 | 0.11, 0.00 | 0.18, 0.00 | 100.00, 100.00 | 0 ms | 21 m, 16 m | 1.10, 1.8 |
| `grove` 6112 | 1.6, 1.3, 1.6, 1.8 | 0.06, 0.03 | 0.12, 0.00 | 99.97, 99.94 | 0 ms | 18 m, 17 m | 1.06, 1.6 |
| `churn` 6111 | 1.6, 1.4, 1.9, 2.6 | 0.12, 0.03 | 0.26, 0.02 | 99.92, 99.86 | 52 ms | 20 m, 20 m | 1.11, 1.5 |
| `weather` 6111 | 1.7, 0.6, 2.5, 1.8 | 0.02, 0.01 | 0.15, 0.01 | 99.99, 99.96 | 0 ms | 9 m, 11 m | 1.37, 2.1 |
| `quiet` 6111 | 3.5, 2.6, 4.7, 4.6 | 0.00, 0.00 | 0.20, 0.00 | 99.96, 99.96 | 38 ms | 28 m, 21 m | 1.11, 1.2 |
| `camps` 6111 | 2.5, 2.7, 2.3, 3.2 | 0.26, 0.03 | 0.49, 0.02 | 99.83, 99.82 | 238 ms | 14 m, 13 m | 1.06, 1.7 |
| `camps` 6112 | 4.4, 3.4, 5.1, 4.6 | 0.41, 0.07 | 0.90, 0.03 | 99.74, 99.65 | 306 ms | 21 m, 15 m | 1.09, 1.4 |
| `fernmoor` 6111, second | 2.2, 2.8, 1.8, 2.7 | 0.16, 0.03 | 0.34, 0.06 | 99.98, 99.93 | 110 ms | 18 m, 14 m | 0.96, 2.1 |
| `fernmoor` 6112, second | 2.0, 2.1, 1.6, 2.4 | 0.06, 0.01 | 0.22, 0.04 | 99.98, 99.94 | 57 ms | 14 m, 12 m | 0.93, 2.2 |
| `grove` 6111, second | 3.0, 3.6, 2.8, 3.4 | 0.18, 0.04 | 0.33, 0.00 | 99.96, 99.89 | 122 ms | 16 m, 13 m | 1.01, 2.1 |
| `grove` 6112, second | 2.6, 3.0, 2.3, 2.7 | 0.14, 0.07 | 0.21, 0.03 | 100.00, 99.93 | 144 ms | 22 m, 15 m | 1.01, 2.1 |
| `churn` 6111, second | 2.0, 2.4, 1.8, 2.5 | 0.11, 0.02 | 0.25, 0.03 | 99.98, 99.93 | 113 ms | 14 m, 12 m | 0.95, 2.2 |
| `weather` 6111, second | 2.1, 2.2, 2.1, 2.6 | 0.21, 0.04 | 0.21, 0.05 | 99.95, 99.87 | 159 ms | 21 m, 17 m | 1.59, 5.3 |
| `quiet` 6111, second | 3.7, 4.3, 3.4, 5.5 | 0.00, 0.00 | 0.30, 0.05 | 100.00, 99.95 | 37 ms | 27 m, 15 m | 0.88, 1.9 |
| `camps` 6111, second | 3.7, 4.2, 2.7, 4.6 | 0.33, 0.04 | 0.80, 0.09 | 99.62, 99.19 | 626 ms | 25 m, 14 m | 0.97, 2.2 |
| `camps` 6112, second | 3.3, 3.6, 2.8, 3.8 | 0.26, 0.05 | 0.49, 0.05 | 99.68, 99.47 | 357 ms | 15 m, 12 m | 0.89, 2.1 |
| `bursts` 6111, third | 1.7, 3.0, 1.0, 2.0 | 0.17, 0.02 | 0.68, 0.05 | 100.00, 99.97 | 158 ms | 26 m, 13 m | 1.02, 2.5 |
| `walls` 6111, third | 1.5, 1.4, 1.7, 1.9 | 0.05, 0.00 | 0.44, 0.18 | 100.00, 99.96 | 0 ms | 17 m, 18 m | 1.01, 1.8 |
| `spots` 6111, third | 2.6, 3.3, 2.1, 3.4 | 0.46, 0.12 | 1.48, 0.10 | 99.62, 99.26 | 657 ms | 21 m, 16 m | 1.05, 1.9 |

These three worlds have been measured with later code:

| World | Misses: all, first, final, worst kind | Ghosts: ever, left | Twins: ever, left | First semi-major |
|---|---|---|---|---|
| `camps` 6112 | 2.9, 2.1, 3.4, 3.1 | 0.21, 0.03 | 0.58, 0.03 | 17 m |
| `quiet` 6111, second | 1.9, 1.0, 2.6, 2.7 | 0.00, 0.00 | 0.46, 0.00 | 32 m |
| `spots` 6111, third | 1.5, 1.8, 1.1, 1.7 | 0.23, 0.07 | 0.99, 0.10 | 19 m |

In `spots` nine tenths of the sounds come from six places, and many are on top of each other. It only just meets the target for twins.

With the calibration that the service finds for itself (`soundfix replay`, then `score`), on `fernmoor`:

| World | Wait p99 | Within 2 s of the sound | The floor |
|---|---|---|---|
| 6111 | 0 ms | 99.55% | 99.59% |
| 6111, uneven, 900 s | 42 ms | 99.48% | 99.49% |
| 6111, second | 140 ms | 99.58% | 99.64% |

An event can beat the floor when an echo or a stranger stands in for its third report.

## Birdsong, and the odds

The rows of `dawn` are of release 0.4.0, from
`python bench/scenarios.py dawn --seeds 5 --first-seed 2001 --generator both --ties both`, in per cent.

| World | Misses in the spells | Final semi-major with ties, whole run | Recall in the spells: 3+, 4+ | Ghosts | Within 2 s of the third report |
|---|---|---|---|---|---|
| `dawn` | 0.3-1.2 | 14-26 m | 99.6-100, 99.7-100 | 0.0-0.3 | 99.9-100 |
| `dawn`, second generator | 0.2-0.8 | 12-23 m | 98.3-100, 99.4-100 | 0.0-0.3 | 99.9-100 |

`python -m bench.odds WORLD... --reliability` sets first lines' stated odds against what they turned out to be, with the threshold lowered to −1.
Each cell is ghosts seen / foretold, on seeds that were tuned on. In rain they are the first generator's 1, 2 and 8003 and the second's 8012 to 8014.
In birdsong they are 1001 to 1003 of both.

| Log odds from | −1 | 0 | 1 | 2 | 3 | 4.5 | 6 |
|---|---|---|---|---|---|---|---|
| Downpour | 39 / 61 | 23 / 41 | 8 / 17 | 2 / 7.1 | 4 / 4.6 | 3 / 1.3 | 0 / 0.3 |
| Steady rain | 11 / 19 | 7 / 12 | 1 / 6.1 | 2 / 2.5 | 0 / 1.8 | 0 / 0.3 | 0 / 0.1 |
| Birdsong | 25 / 646 | 17 / 358 | 19 / 166 | 9 / 58 | 2 / 28 | 1 / 6.5 | 1 / 2.1 |

Low odds are too cautious in rain by about 1. In birdsong they are far more so, since a song counts as real here and as clutter in the odds.
A report in a downpour costs the locator 25 to 35 µs of one core of a busy server, which at Fernmoor is about 0.15 core.

## Ellipses

Misses are the worst of all revisions, first, final and each kind, in the worst world. Recall is of sounds that three arrays reported. Each cell gives the figure without ties, and then with eight.
The table was last measured on release 0.4.0. Untied ellipses have since grown by up to 2.5 times, with the allowance for thermometers.

    python bench/scenarios.py flat --seeds 4 --first-seed 1011 --generator both --brief

| Scenario, from seed 1011 | Worlds | Misses, % | Final semi-major, m | Least recall, % |
|---|---|---|---|---|
| `fernmoor`, 420 s | 2 | 0.9; 1.1 | 41-42; 10-14 | 99.95 |
| `boxed` | 4 | 2.2; 1.0 | 18-21; 12-14 | 99.9 |
| `flat` | 8 | 0.8; 0.7 | 21-78; 19-37 | 99.8 |
| `slope` | 4 | 1.2; 1.1 | 27-33; 20-25 | 99.9 |
| `mirrored` | 2 | 1.2; 1.1 | 19-21; 13-21 | 99.7 |

The second generator's `mountains`, seeds 11000 to 11023, miss at most 0.52% of all revisions, with a recall of 99.5% or more.
Their final semi-major is 23 to 73 m without ties, and 18 to 43 m with.
Untied ellipses over 60 m are those of worlds with no thermometer. `python -m bench.other_physics` scores other laws of air, echo and noise.

## Quiet days

These are for 60 arrays, from `python -m bench.quiet_forest --generator both --seeds 10 --first-seed 2000` and the options shown. Times are
CPU time on one core of a busy AMD EPYC.

| Site | Epochs a day | Replay of a day | Shots with no line |
|---|---|---|---|
| `forest` | 47-49, at most 55 | 2.3 s on the first generator, and 2.7 s on the second | 3 of 817, each in a volley that was located |
| The same with `--reboot-days 1 --battery-days 3`, 3 seeds | 42-44, at most 50 | 2.5 s and 3.1 s | 0 of 253 |
| That with a map from sounds alone: `--fixes 0.13 --test-sounds 25 --days 5`, 2 seeds of the first generator | 59-90, and 110-125 on the day of the test sounds | 20 s, the test sounds included | 1 of 55 |
| `year --heartbeat 900`, seed 1000 of the first generator | 46, at most 51 | 2.4 s | 0.1% of 1,793 |

## Sizing and results

The largest site that has run is a **province** of 65,000 arrays. **Six 4-core machines do not hold it.** They barely keep up once it is mapped,
and the loss of one overwhelms the rest. It misses the targets for the cold start and for the slowest 1% of waits, even on ten machines.

Each column is one run of uneven traffic from a cold start, with eight ties. Late in each, the machine that led etcd was frozen for good.
The last run then had a power cut of every machine. The commits and the worlds differ, so the columns do not show the effect of machines alone. Bold figures miss their target.

| | Target | Six machines | Eight | Ten |
|---|---|---|---|---|
| Commit; seed; length | | 1e2acf8; 9003; 600 s | 35f6421; 9004; 540 s | 831638a; 9005; 600 s |
| Reports a second | | 60,000 | 52,000 | 57,000 |
| Reports lost or stored twice; breaches of the order | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Cold start, to 90% of arrays in one frame | 420 s | **53% at the end** | **556 s** | **89.8% at the end** |
| Sounds located in the half minute from 390 s; within 2 s | 99%; 99% | **80.5%; 80.1%** | **96.1%; 96.0%** | **98.1%; 96.3%** |
| Their median wait from the third report | 400 ms for 99% | **368 ms** | **283 ms** | **382 ms** |
| Ellipse misses; in the worst area of 500 sounds | 5%; 5% | 0.12%; 4.0% | 0.08%; **18.9%** | 0.14%; **6.1%** |
| Median final semi-major | 50 m | **166 m** | 43 m | 43 m |
| Median error on districts' borders; inside them | within 10% | 11.8 m; 10.9 m | 5.1 m; 5.6 m | 9.4 m; 10.5 m |
| Ghosts; twins | 0.5%; 1% | 0.09%; 0.88% | 0.02%; 0.70% | 0.07%; 0.58% |
| The whole feed's longest gap at the loss | 1 s | 0.40 s | **1.84 s** | 0.30 s |

**Calibration is what gives first.** Districts run on the CPU time that is left over, which on six machines is a fifth of a core each.
On each of those six, the node's own process took 0.75 of a core, its parts 1.1, their backfill 0.3 and its districts 1.1.
[The journal](ladder.md) says what to try next.

After the power cut the nodes were ready in about 25 s. The gateways' resends then overwhelmed them, and few sounds were located in the 70 s
that remained of the world. Every report was stored once in the end, the slowest after 123 s.

These runs are of release 0.5.0, with seed 1 and the true calibration. Three nodes are each confined by `taskset` to one core of a busy machine.

| Arrays | Played | Leaders | Distinct reports stored | All stored, after the last sound | Followers not ready | Largest process |
|---|---|---|---|---|---|---|
| 20,000 | 40 s | 1 | all 675,724 | 24 to 36 s | for 0.4 s in one run, and 30 s in another | 1.2 GB |
| 40,000 | 30 s | 1 | all 1,006,110 | 45 s | for about 35 s, answering 503 | 2.4 GB, of which 2.0 GB before any report |

## Release 0.6.0

`python bench/scenarios.py SCENARIO... --first-seed 61001 --seeds 5 --ties with`, for the 24 busy scenarios that both releases have, but `park` and `rollout`.
That is 120 worlds of the first generator, each from a cold start. The five of `churn` and one of `sky` guided a fix. Cells are medians.

| Release | Runs that break a Must | Misses | Semi-major: first; final | Recall | Ghosts | Twins | Cold start |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 9 | 0.31% | 28.4; 15.1 m | 99.92% | 0.06% | 0.23% | 72 s |
| 0.6.0, at commit 808a8f4 | 11 | 0.21% | 30.2; 15.5 m | 99.92% | 0.05% | 0.17% | 71 s |

The five `fernmoor` worlds have a cold start of 78 s, a recall of 99.96%, 0.2% misses and a final semi-major of 12.6 m.

## What falls short

These are the eleven runs above. Release 0.5.0 met the targets that are starred, and broke another in one world of `camps`.
[Limits](../docs/limits.md) has the rest.

| Target | Measured |
|---|---|
| In `churn`, a final semi-major of 15 m | 15.5 to 18.6 m in three worlds |
| No array `calibrated` at a wrong place for over 120 s | 120.3 s in one of those |
| Recall of 90% in rain, with at most 2% ghosts | 83% and 86% in two worlds of `mixed`, and 2.2% ghosts in one of them |
| A tied semi-major of at most 50 m | Six times that in one world of `mixed`, and 50 to 56 m\* in three of `islands`, whose parts have under four ties each |
| Twins of at most 1% | 1.2% in one world of `mixed`, and 1.3% in one of `offpeak` |

Waits on 2-core machines [miss their targets](../docs/results.md#under-faults), and a replay is [slower](#cost-of-a-replay) than 20 times real time.

## Real forests

Release 0.4.0: `python bench/scenarios.py SCENARIO... --generator both --first-seed 8001 --seeds 20`, with 5 seeds from `islands` on. Each world has 150 arrays, and is replayed
from a cold start with and without ties. A run is *right* if it meets every Must of right answers. Other cells are medians over the runs, in per cent or metres.
Recall is of sounds that three or more arrays reported; in `rain` and `dawn` it is of the calm, and in `chorus` of the song.
The second generator was written independently of the first and of the service, though both were used in tuning.

| Scenario | Runs right | Misses | Semi-major: untied; tied | Recall | Ghosts | Twins | Musts broken, in so many runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rain` | 70 of 80 | 0.46 | 20; 14.0 | 99.94 | 0.05 | 0.17 | `recall.rain` 8, `ghosts.rain` 2 |
| `dawn` | 73 of 80 | 0.51 | 22; 15.0 | 99.92 | 0.13 | 0.20 | `misses.worst_kind` 6, `regions.wrongly_degraded` 1 |
| `rifles` | 80 of 80 | 0.61 | 20; 13.8 | 99.90 | 0.08 | 0.39 |  |
| `saws` | 78 of 80 | 0.49 | 21; 13.6 | 99.93 | 0.09 | 0.24 | `recall.four` 2, `recall.three` 2 |
| `sky` | 59 of 80 | 0.46 | 20; 13.6 | 99.92 | 0.09 | 0.27 | `misses.worst_kind` 19, `regions.wrongly_degraded` 3, `misses.all` 1, `misses.final` 1 |
| `islands` | 17 of 20 | 0.84 | 17; 26.4 | 99.67 | 0.18 | 0.36 | `recall.three` 3, `recall.four` 2 |
| `steps` | 20 of 20 | 0.50 | 19; 13.0 | 99.93 | 0.05 | 0.55 |  |
| `leap` | 20 of 20 | 0.48 | 19; 13.6 | 99.97 | 0.05 | 0.20 |  |
| `mountains` | 16 of 20 | 0.42 | 26; 20.8 | 99.93 | 0.10 | 0.28 | `misses.first` 2, `misses.final` 2, `misses.worst_kind` 2, `arrays.wrong_for_s` 2, `recall.four` 2, `recall.three` 2 |
| `slope` | 20 of 20 | 0.49 | 30; 22.6 | 99.94 | 0.15 | 0.26 |  |
| `flat` | 20 of 20 | 0.22 | 37; 22.0 | 99.91 | 0.05 | 0.16 |  |
| `boxed` | 20 of 20 | 0.50 | 19; 13.8 | 99.95 | 0.05 | 0.21 |  |
| `offpeak` | 17 of 20 | 0.44 | 26; 20.0 | 99.89 | 0.12 | 0.25 | `ghosts.ever` 3 |
| `chorus` | 20 of 20 | 0.23 | 25; 22.1 | 99.46 | 0.16 | 0.12 |  |
| `strangers` | 20 of 20 | 0.44 | 19; 11.9 | 99.96 | 0.06 | 0.19 |  |
| `namesakes` | 20 of 20 | 0.50 | 20; 13.9 | 99.82 | 0.05 | 0.25 |  |
| `mirrored` | 20 of 20 | 0.47 | 19; 12.9 | 99.97 | 0.03 | 0.16 |  |
| `mixed` | 13 of 20 | 0.45 | 27; 24.4 | 99.78 | 0.10 | 0.38 | `misses.worst_kind` 3, `recall.four` 2, `ghosts.ever` 2, `twins.ever` 1, `final.semi_major_over_allowed` 1 |

No run broke an order rule.

## Kind forests

The same command with `--first-seed 2001 --seeds 5`, at each scenario's own size, but for the last worlds of `rollout`. Both releases replayed the same worlds, and one scorer judged them.
Untied ellipses are longer because they now [allow for warm thermometers](../docs/internals/ellipses.md).

| Scenario | Release | Runs right | Misses | Semi-major: untied; tied | Recall | Ghosts | Twins | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `grove` | 0.3.0 | 20 of 20 | 0.73 | 8; 12.4 | 99.93 | 0.08 | 0.21 | 69 |
|  | 0.4.0 | 20 of 20 | 0.50 | 13; 12.6 | 99.93 | 0.09 | 0.21 | 69 |
| `fernmoor` | 0.3.0 | 20 of 20 | 0.73 | 14; 11.6 | 99.94 | 0.08 | 0.24 | 80 |
|  | 0.4.0 | 18 of 20 | 0.47 | 41; 12.7 | 99.95 | 0.08 | 0.24 | 79 |
| `camps` | 0.3.0 | 14 of 20 | 0.92 | 58; 14.6 | 99.83 | 0.28 | 0.62 | 273 |
|  | 0.4.0 | 13 of 20 | 0.67 | 60; 15.2 | 99.83 | 0.25 | 0.61 | 280 |
| `churn` | 0.3.0 | 20 of 20 | 0.64 | 14; 11.5 | 99.95 | 0.08 | 0.21 | 74 |
|  | 0.4.0 | 20 of 20 | 0.45 | 41; 12.3 | 99.95 | 0.07 | 0.22 | 74 |
| `weather` | 0.3.0 | 19 of 20 | 0.53 | 50; 21.3 | 99.88 | 0.12 | 0.24 | 198 |
|  | 0.4.0 | 20 of 20 | 0.40 | 61; 21.3 | 99.89 | 0.13 | 0.27 | 180 |
| `quiet` | 0.3.0 | 20 of 20 | 0.83 | 11; 13.8 | 99.98 | 0.00 | 0.23 | 541 |
|  | 0.4.0 | 20 of 20 | 0.50 | 15; 14.1 | 99.98 | 0.04 | 0.20 | 485 |
| `rollout` | 0.3.0 | 13 of 14 | 1.07 | 19; 23.6 | 100.00 | 0.02 | 0.37 |  |
|  | 0.4.0 | 14 of 14 | 0.55 | 25; 24.1 | 100.00 | 0.03 | 0.40 |  |

## Cost of a replay

`soundfix replay --ties --workers 1` on `fernmoor --uneven --duration 300 --seed 8301`, cold start included. The releases ran in turn, three times each, on a busy machine.

| Release | CPU, s | Misses | Semi-major | Recall | Cold start |
|---|---|---|---|---|---|
| 0.3.0 | 54, 60, 62 | 0.96% | 11.1 m | 99.68% | 126 s |
| 0.4.0 | 78, 80, 86 | 0.72% | 12.5 m | 99.74% | 136 s |

The models of other sources, the adaptive odds and the checks on the map make it about 1.3 times as costly. The scenarios above took 1.4 to 2 times as long.

## Speed of release 0.3.0

These have not been measured since, and their targets are that release's.

### Time

`make bench ARGS="time --seed 7501"`: Fernmoor at peak on even traffic, for 420 s from a cold start, with three nodes and 200 clients on
one machine, which had other work on about a third of its cores. On [separate 2-core machines](figures-of-components.md#fernmoor-on-three-2-core-machines)
the waits are longer, and several of these rows are missed.

| Time | Target | Seed 7501 |
| --- | --- | --- |
| Within 2 s of the third report | >= 99.00% | 99.95% |
| with a node killed every 30 s | >= 99.00% | 99.96% |
| Within 2 s of the sound | >= 99.00% | 99.55% |
| the floor | | 99.65% |
| Third report to feed, p50 | <= 30 ms | 28 ms |
| p99 | <= 400 ms | 150 ms |
| Newest report to feed, p99 | <= 50 ms | 48 ms |
| Acknowledgement, p99 | <= 25 ms | **28 ms** |
| Longest stall of the feed at a kill | <= 1000 ms | 419 ms |
| Cold start | <= 300.0 s | 85.4 s |
| Back in use after a reboot, median | <= 20.0 s | 17.5 s |
| After a move, median | <= 120.0 s | 30.7 s |
| Node restarted until ready, the slowest | <= 10.0 s | 4.7 s |
| Targets for misses, ghosts, twins, recall or order that these runs missed | <= 0 | 0 |

### Cost

`make bench ARGS="cost --seed 7500"`, on one core, beside the peers, at Fernmoor's peak. The machine's other cores were all busy.
This world is a noisy one, of 900 reports a second.

| Work | soundfix | Peer | Ratio | Target |
|---|---|---|---|---|
| Association, streaming | 45,800 reports/s; recall 99.99% | PyOcto 0.2.2, in batch: 560-680; recall 70-85% | **67** | 100 |
| Locating grouped reports | 71,000 events/s, with an ellipse | `soundfinder`: 11,500 | 6.2 | 5 |
| its median error | 1.19 m | 3.61 m | 3.0 | 2 |
| Geometry of 800 arrays from 5,000 sounds | 0.72 s | GTSAM 4.3: 6.9 s | 9.6 | 2 |
| with covariances | 1.7 s | 368 s | 220 | 10 |
| Replay, calibrated | | real time | **14** | 20 |
| Replay of 20,000 arrays, CPU a report | largest process **2.6 GB** | 800 arrays | **1.6** | at most 1.3, and 2 GB |

On a quieter machine, `bench.peers.association` gave 53, 82 and 72 times PyOcto's fastest setting on seeds 7500, 7503 and 7504.

soundfix uses directions, and the first two peers cannot. With times alone it associates 1,700 reports a second with 79% recall, and locates
to 1.30 m. GTSAM is given true clocks and air. The live park's CPU and memory are in [sizing.md](../docs/sizing.md).

### Commands

`python -m bench.commands --seed 7502`, with one embedded node that is given the world as a backlog.

| Seconds, for 600 s of reports | grove | fernmoor |
| --- | --- | --- |
| `--help` | 0.10 | 0.11 |
| `simulate` | 2.82 | 6.37 |
| `replay` | 6.55 | 37.92 |
| `score` | 1.10 | 10.39 |
| `up`, until ready | 3.98 | 4.09 |
| `ties` | 0.82 | 1.04 |
| Post the reports | 1.45 | 21.53 |
| until all are located | 20.66 | 57.35 |
| `status` | 0.63 | 1.10 |
| `GET /v1/events` | 0.01 | 0.01 |
| `GET /v1/incidents` | 0.02 | 0.05 |
| `GET /v1/calibration` | 0.01 | 0.03 |
| `GET /v1/reports` | 0.11 | 2.55 |
| `export events` | 0.77 | 3.81 |
| `export incidents` | 0.94 | 3.31 |
| `backup` | 1.77 | 2.34 |
| `up` again, until ready | 4.01 | 4.25 |
| `restore` | 1.17 | 1.28 |
