# Figures that the manual no longer lists

These are of single components, or of releases up to 0.7.0 and builds soon after it. [Results](../docs/results.md) has the present ones.

## Fernmoor on three 2-core machines

From a cold start, at peak, with 200 clients, on release 0.3.0 with etcd 3.4.23. A fourth machine, of 4 cores, ran
`python bench/live.py fernmoor --clients 200 --site DIR/cluster.json --seed N --duration S`, and `python -m bench.park usage` ran beside each node.
The waits of lines are of the sounds after the cold start. Bold figures miss their target.

| | Target | Seed 6411, 360 s | 6413, 180 s | 6412, 180 s, `--uneven` | 6414, 180 s, `--uneven` |
|---|---|---|---|---|---|
| Cold start | 120 s on even traffic | 71 s | 63 s | 131 s | 134 s |
| The busiest machine, in the cold start; after it | 50% | 47; **56%** | 41; **58%** | **57**; **61%** | 48; **58%** |
| soundfix and etcd alone, on their busiest | | 31; 34% | 30; 39% | 43; 40% | 35; 40% |
| Acknowledgement, p50 / p99 | p99 25 ms | 27 / **51** | 24 / **42** | 26 / **50** | 25 / **49** |
| Newest report to feed, p99 | 50 ms | **105** | **150** | **105** | **96** |
| Third report to feed, p50 / p99 | 25 / 150 ms | **46** / 106 | **41** / **197** | **46** / **350** | **44** / **260** |
| Within 2 s of the third report | 99% | 100.00% | 100.00% | 99.58% | 99.78% |
| Within 2 s of the sound; the floor | 99% | 99.25; 99.42% | 99.86; 99.86% | **97.43**; 98.20% | **98.98**; 98.98% |
| Ellipse misses; ghosts | 5; 0.5% | 0.57; 0.02% | 0.72; 0.07% | 1.21; 0.13% | 0.84; 0.06% |
| Recall, from 3 arrays | 99% | 99.98% | 100.00% | 99.58% | 99.71% |

No report was lost or stored twice, and all clients got the same feed. One order rule could not be judged: it compares `published`
with the fourth machine's clock, which ran tens of milliseconds ahead. On that clock alone, every line came over 20 ms after its newest report.

These were AMD EPYC virtual machines on shared hosts, and their traffic went through tunnels that used their own cores. The tunnels count
as busy. The hosts' speed changed greatly: in their best quarter of an hour, a calibrated site was under 40% busy and met that release's three targets
for waits ([the journal](write-path.md)). [promises.md](../docs/results.md#under-faults) has the stalls at a fault.

## The log alone

Last measured on release 0.4.0 or earlier.
On one shared 32-core AMD EPYC virtual machine with a load average of 18 to 44, over loopback, with etcd 3.4.23, mutual TLS and fsync.
Three members and three writers. Records are 2,000 bytes. Each writer also follows the whole log, as a node does.

`python -m bench.log load --duration 8 --rates 200 1500 3000`

| Appends a second | Acknowledged, p50 / p99 | Delivered to every writer, p50 / p99 |
|---|---|---|
| 200 | 4.1 / 6.0 ms | 3.9 / 5.7 ms |
| 1,500 | 3.6 / 8.1 ms | 3.4 / 8.1 ms |
| 3,000 | 5.0 / 17 ms | 7.9 / 93 ms |

In a second run, with the machine busier, the p99 of the last two rows was 130 to 630 ms.

`python -m bench.log faults --rates 500`, in two runs of 6 and 8 rounds. These are the log's own stalls.

| Fault | Stall, the runs' medians / worst | Stall on its return, worst | Votes again, worst |
|---|---|---|---|
| Leader killed | 0.43, 0.28 / 0.67 s | 0.06 s | 0.8 s |
| Leader paused | 0.34, 0.31 / 0.77 s | 0.04 s | at once |
| Follower killed | 0.01, 0.01 / 0.02 s | 0.13 s | 0.8 s |
| Follower paused | 0.01, 0.01 / 0.24 s | 0.12 s | at once |

## Cost of a report in 0.5.0 and 0.6.0

`python -m bench.park local DIR --nodes 3 --cores 0 --duration 70 --seed 8202 --via gateways --cache FILE`, with `--checkout` for the older release.
The sites start from their true calibration. The releases ran in turn on an idle machine, three times each, and every run is given. Release 0.6.0 is commit e3fb5ad.
CPU is that of all processes of the three nodes. No report was lost or stored twice, and the waits run from a sound's third report to a client.

| Site | Measure | 0.5.0 | 0.6.0 | Ratio; target |
|---|---|---|---|---|
| 9,000 arrays, uneven, 7,700 reports a second | CPU a report, µs | 743, 768, 792 | 313, 349, 360 | 0.45; 0.33 |
| | Of the median run: nodes; cores; backfill; etcd; calibrator | 374; 204; 21; 86; 83 | 138; 105; 11; 32; 63 | |
| | Written, MB a second | 35 to 38 | 5.7 | 0.16 |
| | Median wait, ms | 75, 83, 93 | 101, 102, 103 | |
| | Slowest 1%, ms | 230, 264, 271 | 268, 270, 275 | |
| | Misses; recall | 0.22%; 99.97% | 0.17%; 99.97% | |
| `fernmoor`, with 200 clients by area | Cores | 2.36, 2.41, 2.45 | 1.66, 1.80, 1.81 | 0.75; 0.5 |
| | Median wait, ms | 32, 34, 37 | 28, 31, 31 | |
| | Slowest 1%, ms | 207, 214, 226 | 206, 213, 214 | |
| The locator alone (`bench.locator`), on an uneven park | Thousands of reports a second | 23.5, 24.2, 24.4 | 24.9, 30.6, 35.9 | 0.79 of the time; 0.65 |

All three targets for CPU are missed. A small site's cost follows the log's entries, and not its reports.

## Crowds

`python bench/scenarios.py crowds --generator both --first-seed 52001 --seeds 5 --ties with`. Sounds crowd to 7 to 15 times the peak's density in parts of the site.
Each cell goes from release 0.5.0 to 0.6.0. The [worst area](worst-area.md) is found for each run by itself, so it can be other ground.

| Generator, seed | Misses | Recall | Ghosts | Worst area: misses | Its recall | Its semi-major, m |
|---|---|---|---|---|---|---|
| First, 52001 | 0.96 → 0.30% | 99.8 → 99.7% | 0.32 → 0.27% | 1.3 → 0.5% | 99.6 → 99.9% | 23 → 15 |
| First, 52002 | 0.74 → 0.40% | 99.6 → 99.6% | 0.19 → 0.17% | 1.2 → 0.8% | 99.2 → 99.8% | 14 → 17 |
| First, 52003 | 0.62 → 0.25% | 99.7 → 99.8% | 0.16 → 0.16% | 1.0 → 0.6% | 99.9 → 100% | 17 → 17 |
| First, 52004 | 1.23 → 0.36% | 98.8 → 98.7% | 0.54 → 0.21% | 2.3 → 0.6% | 96.6 → 96.1% | 17 → 22 |
| First, 52005 | 1.29 → 0.30% | 99.1 → 99.1% | 0.54 → 0.29% | 3.2 → 0.6% | 96.1 → 98.3% | 18 → 17 |
| Second, 52001 | 1.79 → 0.54% | 97.8 → 98.1% | 0.60 → 0.47% | 4.3 → 1.5% | 95.3 → 96.6% | 15 → 23 |
| Second, 52002 | 3.67 → 0.81% | 95.9 → 95.5% | 1.80 → 0.84% | 9.6 → 2.7% | 87.7 → 93.2% | 25 → 26 |
| Second, 52003 | 2.17 → 0.56% | 94.7 → 95.5% | 0.86 → 0.48% | 4.3 → 1.5% | 88.6 → 92.8% | 22 → 58 |
| Second, 52004 | 3.27 → 0.71% | 95.5 → 95.5% | 1.27 → 0.76% | 6.8 → 1.9% | 91.6 → 91.2% | 28 → 91 |
| Second, 52005 | 3.19 → 0.83% | 95.6 → 95.7% | 1.65 → 0.88% | 7.0 → 2.1% | 90.1 → 92.8% | 13 → 31 |

The ellipses hold, and the median semi-major of a whole site grows by up to 7 m. Six worlds miss the target for recall (99%), and three that for ghosts (0.5%).
The first world has 3.2% twins in both releases, from two young frames at the cold start.

## Tails that are within what is promised

| Case | Measured | Allowed |
|---|---|---|
| [A helicopter's stray lines](bugs/r10-aircraft-on-the-ground.md) | 0.09% ghosts in `sky` | 0.5% |
| [Three cracks of a bullet, with no blast](bugs/r28-cracks-without-a-blast.md) | 5 of 360 ellipses miss | 5% |
| [Late lines with no mark](bugs/r64-whole-site-outage-unmarked.md) | 69 of 83,257 | 1% |
| [An array moved at the peak](bugs/r34-r38-slight-and-fresh-changes.md) | Noticed in 58 s | 120 s |
| [A clock's unrecorded step of 5 ms](bugs/r34-r38-slight-and-fresh-changes.md) | 1.7 m of path, and the step is followed | |
| [Rounding in the arithmetic](bugs/rounding-decides-near-limits.md) | The median array moves 6 cm | |
| [Honest ties that are all unlucky](bugs/r9-one-draw-of-ties.md) | 5 sites in 1,000 miss | 50 |
| [Eighteen times the peak's density](bugs/r39-crowd.md) | Recall of 94% | No promise at that load |

## Against the first working version

`bench/against.sh 8601`, shortened to 270 s, played Fernmoor to three nodes and killed one. The commits ran in turn, and every run is given.
The host was short of CPU time in the older one's third run and the newer one's second.

| Measure | 3a13ed0 | 79c7df2 |
|---|---|---|
| Even traffic: median wait, ms | 17, 18, 28 | 25, 75, 24 |
| Its slowest 1%, ms | 334, 345, 137 | 106, 357, 119 |
| Its cores | 3.0, 3.2, 3.4 | 1.7, 1.8, 1.7 |
| Uneven traffic: cold start, s | 280, 268, 232 | 102, 114, 101 |
| Its twins, % | 4.9, 4.1, 3.4 | 0.13, 0.14, 0.18 |
| CPU time to replay 400 s, s | 133, 133, 169 | 64, 65, 71 |

## Quiet forests, with and without test sounds

The simulated forest has 60 arrays and about six shots a day. Nine arrays in ten have a tie, with a shared bias and a
few blunders. Clocks drift, arrays reboot, and radios differ. Each row pools 20 forests that were not used for tuning,
from one of two independent generators of simulated forests. A *miss* is an ellipse that does not hold its shot, and a
*ghost* is an event with no real sound. An ellipse's semi-major axis is half its length, given for a shot's first
location and for its final one.

| Test sounds a km² | Generator | Shots | Located within 10 s | Median error | Semi-major: first, final | Misses | Ghosts | Shots never announced |
|---|---|---|---|---|---|---|---|---|
| 0 | first | 803 | 99.6% | 6.9 m | 24 m, 22 m | 0.9% | 1 | 0.6% |
| 0 | second | 640 | 99.2% | 5.2 m | 19 m, 18 m | 0.6% | 0 | 0.1% |
| 3 | first | 957 | 100% | 5.8 m | 17 m, 16 m | 0.4% | 2 | 0.1% |
| 3 | second | 730 | 99.9% | 4.4 m | 14 m, 13 m | 0.2% | 0 | 0 |

The table counts the shots that four arrays heard, from a day after the drop or from the last test sound. Its last three
columns count from the first hour.

```sh
python -m bench.quiet_forest --seeds 20 --first-seed 2000 --generator both
python -m bench.quiet_forest --seeds 20 --first-seed 2100 --generator both --test-sounds 3 --days 4
```

## Surveys with true clocks

The next table is of 60 arrays with true clocks and ties of 5 m, at 2.5 sounds a second for 200 s. It gives ranges over
seeds 11001 to 11003 of `surveyed_world`, in `tests/cli/test_survey.py`. *Recall* is the share of sounds that were
located, here among those that four or more arrays reported.

| Survey | Misses: all locations, first ones | Ghosts | Recall, 4+ | Final semi-major |
|---|---|---|---|---|
| With headings | 0.1-0.9%, 0.2-1.1% | 0.2-0.9% | 99.3-100% | 12-15 m |
| Every heading 90° wrong | 0-0.8%, 0-0.9% | 0-0.2% | 99.4-100% | 12-14 m |
| No headings, one tie 150 m out | 0-1.3%, 0-1.3% | 0-0.4% | 99.8-100% | 12-15 m |
| No directions at all, the same tie | 0.4-2.5%, 0.7-2.6% | 0-0.3% | 85-97% | 20-24 m |

At that rate, times alone lose most of the blurred sounds that fewer than eight arrays hear. A wrong tie at the site's
edge may never be set aside. About 3% of the ellipses that rest on it miss, and more if it is far out and there are no
directions.

## Forecasts of `soundfix plan`

The table compares forecasts with simulations of 6.4 km², with 127 shots in each row. An ellipse *misses* if it does not
hold its shot. It is from `python -m bench.plan_check plan/plan.json --seeds 6 --first-seed 900 --days 3`. Two constants
of the forecast were fitted to other seeds of the same simulator.

| Arrays; range | Shots located: forecast; replay | Median semi-major axis: forecast; replay | Ellipses that miss |
|---|---|---|---|
| 85; 770 m | 100%; 100% | 16 m; 14 m | 1.4% |
| 40; 770 m | 99%; 94% | 30 m; 24 m | 0.5% |
| 85; 450 m | 97%; 95% | 30 m; 24 m | 0.5% |

Single shots vary more than the picture shows. In the two sparse layouts, nine tenths of the ground were forecast at
about 40 m or better, yet one shot in ten had an ellipse of over 78 m.

## Reads of a large site

These are seconds for a first call, from `python -m bench.large_archive FOLDER --districts N --ties N` on a shared 32-core AMD EPYC. Each district has 1,000 stored sounds. Where two figures are given, the second is with ties for nine arrays in ten.

| Call | 1 district | 130 districts |
|---|---|---|
| `status`, the first after a start; then | 0.01; 0.00 | 0.4; 0.00 |
| `problems`; `calibration/needs` | 0.00; 0.01 | 0.02; 0.2 |
| `events` or `incidents`, for 6 km by 6 km | 0.3 | 0.3, 0.5 |
| The same for the whole site | 0.06 | 0.5, 2 |
| `summary`, for 6 km by 6 km | 0.1 | 0.3, 0.7 |
| The same for the whole site | 0.08 | 8, 31 |
| `arrays` or live `calibration`, for 6 km by 6 km | 0.03 | 0.1, 0.6 |
| A page of `arrays` for the whole site | 0.01 | 1.0, 1.6 |
| All of `calibration`; all `arrays` as CSV | 0.05; 0.1 | 9; 20 |
| An incident's `evidence` | 0.04 | 0.2, 0.5 |

Peak traffic costs more, since a saw's incident has hundreds of events. The next figures are of the first 8 minutes of a simulated site of 65,000 arrays.

| Call | Seconds |
|---|---|
| A page of `events`; of `incidents`, for 6 km by 6 km | 0.7; 2.2 |
| `summary` of that area | 10 |
| `summary` of the whole site | over 300, so ask by area |

Feed clients with an area share their reads of the past. On that site's archive, 300 that were 300,000 lines behind caught up at 47,000 lines a second (`python -m bench.catching_up`).

## The page on large sites

These are seconds, from one run each of `python -m bench.ranger_tools fernmoor`, `park` and `made`, on one node of a
busy 32-core AMD EPYC. The first two sites had live traffic, which overloaded the second at times. The third had 130,000
stored incidents and no traffic.

| The page | 800 arrays | 20,000 | 260,000 |
|---|---|---|---|
| Lists incidents | 1.6 | 2.5 | 0.7 |
| Opens one | 0.3 | 0.5 | 0.4 |
| Gives the summary | 1.4 | 13 | 6.2 |
| Shows the operator's view | 0.4 | 1.4 | 0.4 |
| Finds an array | 0.1 | 0.9 | 0.8 |

## The archive

| History, at one event and 20 reports a second | 1 day | 7 days |
|---|---|---|
| Check and open at start-up; both are small enough to be checked whole | 63 ms | 240 ms |
| A page of last night's gunshots | 12 ms | 21 ms |
| The same as incidents | 14 ms | 29 ms |
| The site's first event, by id | 4 ms | 5 ms |
| Recognising a repeat of its first hour | 4 ms | 12 ms |

On a tied site, [restating](../docs/api.md#positions-in-history) adds about 4 ms for each epoch that a page's events were solved
in, at 800 arrays. The worst search is a 100 m `bbox` over all time, at 3 s a page.

These figures are from one core of a shared 32-core virtual machine, with the files in the page cache. They come from
`python -m bench.archive bytes WORLD`, `bench.archive year --days 7`, `bench.archive_load` and `bench.restating speed`.

## Calibration by district in the archive

| At 260,000 arrays | Size, or CPU | A day at peak, estimated |
|---|---|---|
| A version of 3,000 arrays, with new clocks | 15 to 40 kB | 10 GB with one every 33 s from each district, and 55 GB with one every 6 s, as while arrays keep rebooting |
| The same after a solve, or whole | 300 to 360 kB | 4 to 20 GB |
| An epoch | 4 kB, and 70 kB if the maps were stitched again | 0.2 to 1.5 GB |
| A plan | 0.5 MB | |
| A core's read of an epoch, for 15 districts | 45 ms, and about 180 ms while every map is young | 1% to 5% of a core |
| A node's read of an epoch, for all its counts and searches | 45 ms | at most 1% of a core |

That is 3% to 13% of the archive's growth. Retention keeps each run of 32 epochs in which any district's map moved, with its versions.
A site this large and this busy moves some map in nearly every run, so count on keeping all of it.

## Packed lines

These are CPU times on a busy 32-core virtual machine, and they vary twofold with its load. About 21,000 lines a second
is the peak of 260,000 arrays.

| Work | Cost | Measured by `python -m` |
|---|---|---|
| A line in the log | 106 to 120 bytes | `bench.lines --overtaken --step-s 0.066` |
| Writing it, on the holder; following it, on the standby | 80 to 100 µs; 15 to 23 µs | The same |
| Judging 21,700 lines a second from 40 parts, on every node | 0.06 core | `bench.many_writers` |
| A core reading its own lines back from that archive | 40 ms for each second of the past | The same |
| One node at 21,000 lines a second, with no client | 0.3 core | `bench.feed_rate` |
| The same with one viewer; with one admin | 0.35 core; 0.5 to 0.6 | The same |
| The same with 2,000 viewers of 25 km² each | 0.75 to 0.9 core | The same |

## Cutting a site

`python -m bench.cutting --arrays N --seed 5`, with `--no-hints` where stated. Traffic is uneven, there are no ties, and no calibrator runs.
Times are CPU on a busy 32-core machine, summed up to that plan. An array is stranded if none of its eight nearest shares its home.

| Arrays | Hints | Listening | With no home | Stranded | Searches; the longest; the planner itself | Read over own: at first; with 1.4 km |
|---|---|---|---|---|---|---|
| 65,000 | yes | 72 s | 0.7% | 0.5% | 68 s; 4.9 s; 1.4 s | 1.23; 1.67 |
| 65,000 | yes | 136 s | 0.2% | 0.5% | 119 s; 4.9 s; 3.1 s | 1.23; 1.67 |
| 20,000 | no | 96 s | 31% | 0.01% | 76 s; 11 s; 0.5 s | 1.14; 1.77 |
| 20,000 | no | 160 s | 11% | 0.05% | 133 s; 11 s; 1.1 s | 1.31; 1.66 |

With no hints, the quiet tracts of a site wait minutes for a home. A first margin holds a third to a half of the arrays within 400 m of its
district, and fewer with no hints, because cuts follow quiet ground. One look at a mapped site of 260,000 arrays takes 1.4 s and 0.4 GB.

## A site on the real Earth

| A site 340 km from west to east | Ties | Error, median and greatest | Ellipses that miss |
|---|---|---|---|
| 84 exact district maps (`tests/support/districts/drawn.py`) | 8 exact | 0.1 m; 6.1 m | none |
| The same | 3,000 exact | 0.4 m; 1.5 m | none |
| The same, bent and noisy | 3,000 of 7 m | 1.7 m; 7.5 m | none |

`python -m bench.long_site` calibrates a strip of 350 by 1.6 km from its sounds, with 6,000 ties. Sounds within 35 km of the middle were 4.7 m out
at the median, and those beyond 140 km 5.0 m, with 0.3% and 0.4% of misses. So thin a strip stayed in five to seven frames.

## Replays by district

For 65,000 arrays, the planner took 9 s of CPU time in seven minutes and 0.4 GB, and the stitcher took 12 s and 0.25 GB
(`python -m bench.park local`).

The table is from `python -m bench.districts WORLD --ties N`, which replays a recording and scores its last 45 s. Each
row is one run. Each district has a core of its own, unless `--core-share` gives it less. CPU time is that of
calibration over the whole recording.

| World | Ties | Calibrated by | 90% in one frame | Median error: all; on borders | Semi-major | Misses | Recall | CPU |
|---|---|---|---|---|---|---|---|---|
| `province --arrays 6000 --duration 480 --seed 71`, with `--located 30` | 8 | districts, on a quarter of a core each | 314 s | 4.3; 4.0 m | 16.8 m | 0.10% | 99.9% | 276 s |
| `park --even --duration 170 --seed 64`, with `--no-hints --located 8` | 8 | districts, on half a core each | 239 s | 5.2; 4.8 m | 31.8 m | 0.12% | 99.9% | 633 s |
| `park --uneven --duration 330 --seed 62`, with `--no-hints --located 8` | 8 | districts, on half a core each | 345 s | 9.1; 8.9 m | 35.2 m | 0.15% | 99.1% | 1,266 s |

## A large map

These are CPU times on a busy AMD EPYC, for districts that read 2,500 to 3,100 arrays of uneven ground at peak traffic.

| Work | Cost |
|---|---|
| Until the first map, which has 90 to 95% of the arrays | 35 to 45 s, or 30 to 40 s with fixes for most |
| Each further step into quiet ground | about 12 s |
| A settled map, for each report that is read | 12 to 20 µs on a loaded 2.1 GHz Xeon, and about 2 µs more for the hourly solve |
| Memory of a process that holds one district | 0.45 to 0.5 GB when settled, and up to 1.1 GB before |

A district therefore needs about a quarter of such a core to have 90% of its arrays within 420 s. With a quarter, its first map comes at 330 to 350 s.
The quietest twentieth of an uneven site hears a few sounds a minute, and joins as those come. It hears under 1% of the site's sounds.

## Ties that are worse than they claim

`python -m bench.alternatives.tie_margins` gives the result.

| Eight phones that are | Sites over 5% misses, of 10,000 |
|---|---|
| as good as they claim | 0.2% |
| so, but with heavy tails | 1.2% |
| twice as bad as they claim | 3.5% |
| all out by a common 2 m | 4.2% |

Nothing reveals such a site, since its ties agree with each other. Four ties that are twice as bad as they claim fail
one site in ten. [The journal](tied-ellipses.md) has the other rules that were tried.

**A shared bias.** One day's sky and one model of phone shift all the fixes alike, and no number of ties shows that. So
the ties' share of an ellipse never has a sigma under 3 m, which holds a bias of about 6 m. Fixes that claim better than
3 m are taken to be corrected. With a tie for each of 800 arrays and a bias of 4 m, 20 worlds missed 0.4 to 0.8%, with a
final semi-major axis of 8.5 to 10.8 m and a recall of at least 99.87% (`python -m bench.biased_ties --seeds 10`).

## Restating

    python -m bench.restating truth grove --seeds 1001 1006

| Until the true ties came, there were | Misses as published | Misses restated (worst seed) | Median error | Median semi-major |
|---|---|---|---|---|
| none | no latitude | 0.3% (0.7%) | 4.1 m | 15 m |
| ties 1,054 m out | 100% | 0.3% (0.8%) | 4.2 m | 15 m |
| ties 35 m out | 97% | 0.3% (0.8%) | 4.1 m | 15 m |
| three ties of 41 m accuracy | 0.2%, at 94 m | 0.4% (0.7%) | 4.1 m | 15 m |

Sounds located after the change have 0.3% misses, 3.8 m and 14 m. No event is added or dropped. [The journal](restating.md) has other worlds.

## Confidence

| Shots and saws of six simulated worlds, by their mean confidence | 0.36 | 0.73 | 0.90 | 0.98 |
|---|---|---|---|---|
| Events | 15 | 229 | 2,110 | 1,779 |
| Right | 20% | 80% | 98% | 100% |

Under aircraft, saws at 0.89 were right only 37% of the time. From 16 arrays' rendered audio, all 25 rendered shots and 8 real
saws reached 0.8, and so did 2 of 117 other real sounds (`python -m bench.audio.confidence FOLDER OUT --fold 5 --seed 2`).
No real site has tested it. Arrays that label every bang a gunshot, and give no levels, make it meaningless.

## Saws and aircraft

These figures are of the whole service from a cold start. The first five columns are medians over seeds, and the last
two count the saws or vehicles of all the runs.

    python bench/scenarios.py saws sky --seeds 3 --first-seed 11001 --generator both --ties with

| World | Misses | Final semi-major | Recall | Ghosts | Twins | Own sources located | Own sources in several incidents |
|---|---|---|---|---|---|---|---|
| `saws` | 0.61% | 15 m | 99.90% | 0.03% | 0.23% | 71 of 71 | 4 |
| `saws`, second generator | 0.40% | 14 m | 99.94% | 0.14% | 0.15% | 31 of 31 | 1 |
| `sky` | 0.18% | 13 m | 99.95% | 0.05% | 0.14% | 28 of 28 | 2 |
| `sky`, second generator | 0.39% | 12 m | 99.89% | 0.08% | 0.21% | 23 of 26 | 4 |

## Rain

`python bench/scenarios.py rain --seeds 20 --first-seed 11010 --generator both --ties with` replays 150 arrays from a
cold start, on seeds that were not used for tuning. Each cell is the range over the runs, in per cent. All but the
semi-major axis are of the spells of rain.

| World | Misses | Final semi-major | Recall: 3 arrays or more, 4 or more | Ghosts | Within 2 s of the third report |
|---|---|---|---|---|---|
| `rain` | 0.0-1.4 | 11-19 m | 93.7-99.7, 97.7-100 | 0.0-1.3 | 99.2-100 |
| `rain`, second generator | 0.2-1.2 | 10-20 m | 92.7-99.3, 97.4-100 | 0.0-1.2 | 99.3-100 |

Every later line was marked `delayed`. Two of the first generator's ten seeds before these miss the target of 90%: 11000
recalls 89.1%, and 11009 recalls 88.8% with 2.7% ghosts. Their directions err by over 4°.

`python -m bench.odds WORLD... --reliability` compares first lines' stated odds with what they turned out to be. Low log
odds are too cautious by about 1 in rain, and by far more in birdsong.

## Evidence files

These are from live simulated sites, played with `soundfix simulate SCENARIO --to URL`. Every sound and incident that
was tried was located again inside its ellipse.

| Site | Sounds | Distance from the published position: median, 95th percentile, worst |
|---|---|---|
| `grove --seed 7 --with saws`, three nodes | 534 bangs | 0.12 m, 0.52 m, 2.7 m |
| | 62 of saws | 1.3 m, 4.7 m, 7.5 m |
| `fernmoor --seed 11 --with saws --with rifles --with sky`, one node | 1,484 bangs | 0.16 m, 0.74 m, 97 m |
| | 226 of saws | 2.7 m, 10 m, 27 m |
| | 36 of moving sources | 21 m, 28 m, 29 m |

A saw or a vehicle agrees less closely, because the service followed it for longer than the reports in the file cover.
On a busy 32-core machine, saving a file took about 0.05 s, and 1.2 s at most. `verify` takes about 0.03 s of CPU time
for each position.
