# The locator's speed

**Problem.** On a large site the locator took 37 to 49 µs a report in release 0.5.0, against 23 to 36 in 0.4.0, and 20 to 24 with the unshipped prefetching of 400a5a8.

All figures are CPU time in `Locator.step`, with the true calibration, on a shared AMD EPYC whose load moved them by up to a factor of two. So only figures in one row compare.
The large world is `fernmoor` 11042 with 6,000 arrays for 40 s, and a call every 25 ms.

## What slowed it after 0.4.0

Samples by module on `fernmoor` with 800 arrays, where a report took 16.9 µs in 0.4.0 and 21.9 µs now. Both ran at the same moment.

| Module | 0.4.0 | Now | Why |
|---|---|---|---|
| `bullets`, `readings` | 820 | 4,380 | Every site now weighs a young bang [as a rifle's cracks](bugs/r28-cracks-without-a-blast.md), from four distances. |
| The mathematics library | 1,580 | 2,320 | Mostly the same fits. |
| `aircraft` | 0 | 540 | A weak bang must beat [an unknown aircraft](bugs/r10-aircraft-on-the-ground.md). |
| `listen`, `faint` | 150 | 700 | [Faint saws](bugs/faint-saw-learned-as-clutter.md) are judged on 30 s. |
| `search`, `seeds`, `intake`, `clutter`, `activity`, `ahead` | 7,320 | 5,300 | Prefetching. |

So it is the price of right answers, and most of it is the rifles'. Giving up a hopeless reading after three steps of seven would save about half of that, but would change answers, and was not tried.

## Prefetching

On the large world, a quarter of the samples fell in four functions that only walk from a listener to its ring and on to a report: `_find_partners`, `_sum_district`, `guess_range_m` and `best_report`.
The port follows 400a5a8. Rows begin on cache lines, what neighbours read lies in a listener's first line, each link is fetched for all arrays before the next is followed, and a column of the grid is scanned as one run.
Its merged rings and its sieve of arrays were left out. The sieve gained nothing that could be measured there.

| µs a report | 0.5.0 | Before the port | After |
|---|---|---|---|
| Large world, two runs | | 40.5, 43.2 | 30.8, 32.1 |
| Large world, at a load of 40 on 32 cores | 52.8 | 57.1 | 37.8 |
| Large world, the least of four runs for each call | 31.9 | | 28.8 |
| Large world, both on one core | 38.4 | | 34.0 |
| `fernmoor`; `sky`, both on one core | 35.6; 44.7 | | 31.8; 44.0 |
| `rain`; `rifles`; `camps`, both on one core | 36.5; 43.0; 40.6 | | 37.3; 42.5; 41.7 |

It gains most when other work empties the cache. It takes 0.72 to 0.9 of 0.5.0's time on the large world, where 0.65 was the target. The proposals are the same bit for bit before and after, on all six worlds.
The last four rows also have a bullet's sines kept from one report to the next, and its sums made a row at a time, which were not timed apart.
The profile is now flat: no function has over 4%.

## By instruction

The variants ran in turns of 0.15 s on one core, so that all met the same neighbours. Even so a figure moves by about 5% between runs, and each gain is from one run.
Profiles are from `perf`, by the clock, since the machine has no counters. Every change kept gave the same reports in the same proposals on all the worlds timed. The last bits of positions differ.

**The roofline.** One comparison of a report with a source is a chain of three roots and four divisions, about 200 cycles by its listing, and the processor overlaps few of them.
Comparisons are a tenth of the time on the park, the search a quarter, and the fits of bullets a fifth. None of it is limited by bandwidth: the samples fall after divisions, after
branches that cannot be foretold, and on first reads of a report. Much under 25 µs therefore needs fewer fits, or eight fits side by side in vector lanes.

| Change, each on top of the last | `camps` | `rain` | Park |
|---|---|---|---|
| Kernels are private to their entry point, and the tuples that they share are known not to change; products and sums may fuse, and divisions become reciprocals | 21% | 31% | 15% |
| Fewer divisions in a chain; partners and aircraft's rays are sieved without branches; a blast adds only its own four unknowns | 4% | 14% | 7% |
| Small matrices are summed and inverted a row at a time, in vector instructions | 2% | none | 6% |
| Triples and seeds are sieved without branches | 4% | 5% | 1% |
| A track is judged by its fit's own last comparisons, and a start that no cues could save is dropped early | 7% | 4% | 3% |

The first row is from runs side by side on separate cores, which are far noisier. The later runs against 0.5.0 suggest about half of it.

| µs a report, two runs of the last or last but one | 0.5.0 | Now | Ratio |
|---|---|---|---|
| Uneven park of 9,000 arrays (8101), with a live site's own calibration | 66.5, 57.7 | 37.1, 33.5 | 0.56, 0.58 |
| `rain` | 36.8, 44.6 | 28.0, 31.4 | 0.76, 0.70 |
| `camps` | 52.6, 50.2 | 43.9, 38.8 | 0.83, 0.77 |
| `fernmoor` | 32.0, 35.3 | 25.2, 32.0 | 0.79, 0.91 |

The target of 0.65 is met on the park, on a crowded machine, where prefetching gains most. It is missed on the small worlds.

**Why `fastmath` had failed.** It was once given up because fresh code and its cached copy rounded differently. The profile showed a likely cause: kernels were weak symbols, so `advance` called
the copies in whichever entry point had been loaded first. With private copies, fresh and cached code gave the same bytes. Sums are still not reordered.

| Tried | Outcome |
|---|---|
| LLVM's own vectoriser of straight code | No gain. Its listing for small matrices was not read, but rows of one record may overlap for all that it knows. |
| No vectorising of loops | No change. |
| Inverting with a choice for the pivot's column, to help that vectoriser | The choices became branches. |
| Giving up a bullet's fit early | Not built: it would change answers, for an estimated 3%. |

**The wait is not the locator's speed.** With no service at all, 1% of that park's sounds wait 433 ms or more after their third report, and 5% wait 161 ms, for a fourth report or for silence to tell.
A p99 of 400 ms there needs a bolder locator, which is a trade against ghosts.

## The slowest first lines

The paragraph above was a wrong guess. A copy of the locator recorded why each first line was held. On the uneven park of 9,000 arrays (8101), two thirds of the
sounds that waited over 0.3 s had no track at all at their third report, though the three reports were good.

- A busy district's echoes and faint sounds pass for a slight surge, and any surge made an array pay in full for its searches. Its savings ran out, and true reports started none.
  It now pays only the surge's share of its strays and echoes.
- Among thousands of busy arrays, one proves a window of retriggers by chance. Every array that had not yet shown its habit took that window, and dropped true reports.
  The window is now shared only if 3% of the arrays that have shown their habit have one.
- A track that may be a mixture waited until its third check, at 0.48 s. It now waits until its second.

| p99 of the wait in ms; twins; ghosts | Before | The first two, which were not tried apart | All three |
|---|---|---|---|
| Uneven park of 9,000 (8101) | 435; 0.23%; 0.14% | 290; 0.26%; 0.14% | 251; 0.27%; 0.15% |
| Uneven park of 24,000 (8201) | 356; 0.24%; 0.06% | 325; 0.25%; 0.06% | 240; 0.25%; 0.06% |
| `camps` (8205) | 507; 0.52%; none | 497; 0.52%; none | 474; 0.52%; none |

The figures for `rain` (8206) did not change, and misses moved by 0.02 points at most. On three new parks of 9,000 (8301 to 8303), the p99 fell from 417, 480 and 307 ms to 279, 240 and 240.
The CPU there moved by +12%, -10% and +12%, in runs that were not side by side.

Against 0.5.0, in turns on one core, a report then took 28.4 µs against 41.1 on `fernmoor` (8203), and 27.9 against 52.5 on an uneven park of 6,000 (8202): 0.69 and 0.53.

| Tried next, and left out | `fernmoor`; that park, in µs |
|---|---|
| Neither | 21.1; 20.8 |
| Newton's steps for a crack end early, and the shock's angle needs no trigonometry | 20.9; 21.3 |
| Also, a bullet's fit is given up half way where no rifle is known | 21.2; 20.5 |

A part of a live site of 65,000 arrays took 30 µs with a core to itself, and about 50 while every core of the machine was busy.

## Work that nobody uses

The cores of a site of 65,000 arrays took about 200 µs for each of its reports, where 130 was wanted. Nothing below was kept, and that target is missed.
The figures are for 368,000 reports of one part of that site, with its own calibration. A copy of the locator counted cycles round its kernels.

| Kernel, with all that it calls | Share | Calls a report |
|---|---|---|
| `publish` | 27% | 0.37 |
| `weigh_readings`, within `publish` | 16% | 0.14 |
| `published_covariance`, within `publish` | 3% | 0.13 |
| `search` | 25% | 0.45 |
| `admit` | 11% | 1 |
| `_set_cracks_aside` | 6% | 0.05 |

A margin and a standby could at most leave out the readings, the covariance and the making of proposals, which are about a fifth of the locator. But the readings decide when a first line comes,
and the covariance decides when it is revised. So the tracks would differ from the owner's, and each would need a new fit at a takeover. For a margin of 0.4 the gain would be about 4% of a holder. It was not built.

The costs of a step are small. In turns on one core, steps of 5, 30 and 300 ms took 37.1, 36.0 and 34.9 µs a report. So the 50 µs of a live core probably come from the caches that it shares.

| Tried alone, in turns on one core | µs a report | Proposals |
|---|---|---|
| Nothing | 32.5 | |
| All of a witness's recent reports are fetched ahead, and not only four | 32.6 | The same |
| Where there are no rifles, fewer than three cracks end a trace at once; idle witnesses are passed over | 32.9 | The same |
| A reading passes over the reports that another track holds firmly | 32.4 | Changed |
| No readings for a bang whose reports are all labelled as saws | 31.6 | Changed |

The last gains 3%, which is within the noise, and its harm was not measured.

**Margins are the larger cost.** A part reads its districts' margins. Until a cold start ends, those follow shared sounds and not distances. At 400 s of that run the parts read 1.57 times the site's reports.
With only the arrays within 1.5 half ranges of their own, and those with no place, they would have read 1.24 times. First margins have been narrowed since, so less is left to gain.
Trimming by the map during a start would also bring more plans. It was not built.
