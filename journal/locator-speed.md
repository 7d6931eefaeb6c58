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
