# A sleeping calibrator

## The problem

A settled calibrator cost 81 µs a report, so a province's districts took all the CPU that was left. The goal was a quarter of that, and the floor is 5 to 8 µs.
It associated every report in full during its turns, which the locator does too.

All figures are CPU time from single runs of `python -m bench.settled_calibrator` on an overloaded machine, so allow 20%. The worlds have 2,800 arrays and uneven traffic.

## Where the residuals come from

| Source | For | Against |
|---|---|---|
| Sums that the locator records | The sounds are already associated. | It is a new record, which must name its epoch and be counted once through takeovers. Not built. |
| The lines in the log | It needs no new record. | Lines are not indexed by district, and a district's replay would depend on the locator's timing. Not built. |
| Full association of a sample | It existed. | It costs 49 µs a report, and is blind between samples. |
| **Plain sounds** | They cost 2.0 µs a report, and need only the reports, so replays repeat and nothing can be counted twice. | They are 94% of the sounds, with 0.4% ghosts and 1.5% duplicates. They cannot show what is far from the map. |

[Resting](../docs/internals/calibration.md#large-maps) describes the design.

## When the checker listens

The two that lost are in `bench/alternatives/sleeping.py`. Costs are for seed 175, from 800 to 1,830 s after a real cold start. The faults are of seed 5, in the world of seed 171 from its true calibration.

| | 0.7.0 | Sums alone | Sums, and 18 s a minute | **Sums and a screen** |
|---|---|---|---|---|
| µs a report: first 120 s; later | 87; 96 | 24; 22 | 37; 40 | 27; 26 |
| The same from the true calibration, before the fault | | 12 | 29 | 15 |
| 60 arrays shift 70 m: noticed after | | 97 s, and never taken out | 69 s | 26 s |
| Sounds there over the next 160 s: located; missed | | 115%; 65% | 83%; 57% | 68%; 25% |
| 1,000 arrays bend smoothly by up to 60 m | | Not noticed in 130 s | The same | The same |

The screen costs 4 µs more than sums alone, and notices sooner than a checker that goes by the clock.
The wide bend left 54% of the sounds there outside their ellipses in all three. It is now [noticed in 15 s](a-bend-from-residuals.md#one-field-for-the-whole-frame).
The misses beside a shifted district all come before it is noticed. In two later runs, judged every 20 s, that took 18 and 34 s, and no sound there missed afterward.

Earlier builds of the screen gave these times. A reboot was mended in 4 to 18 s, a move of 150 m was noticed in 12 to 96 s, a turn in 14 to 59 s,
a step of 80 ms in 10 to 69 s, and a bulge of 150 arrays in 16 s. One move was scored as never noticed, which was not traced. Moves of 40 m took 17 to 122 s.
A later move took 160 s. The wait grows as an array's sounds get fewer: a move of 150 m took 19, 83, 75 and 99 s at 0.7, 0.2, 0.15 and 0.09 direct reports a second, and over 200 s in another run at 0.1.
That broke the promise of two minutes. [Slow runs of misses are now audited sooner](earning-calibrated.md#a-resting-map), and one case is still an expected failure in `test_resting.py`.
While a district's fault is being mended, a report costs 60 to 320 µs.

The clocks' errors were 2.9 ms at the median and 8.1 ms at the 95th percentile, against 3.2 and 10.1 ms in 0.7.0. Without solves that percentile grew from 6.8 to 9.1 ms in 17 minutes, while 0.7.0 ended at 6.3 ms.
Both located 99.9% of the sounds, with a median error of 2.27 m and 0.1% missed.

## What failed

- A cumulative sum of each neighbourhood's hit rate missed a shift of 70 m.
- Counting reports that were off time as misses made a right map look strained, by about 20 nats.
- A screen that woke the map at its first sign did so four times in 330 s of a right map. So a sign is first checked by hearing that one place in full.

## Why the first solve after a restart made clocks worse

It had 13 observations for each array, and left every tracked clock's offset free. The offsets moved by 8.5 ms at the median, traded against 0.3 m/s of wind.
The 95th percentile of their errors went from 8 to 17 ms, most of it smooth. A large map now restarts without that solve. A small one still makes it.

## The slow site

Four hours of 800 arrays, with eight ties and a sound every 4 s, took 641 CPU s to replay in 0.7.0 and 779 s just before this change.
A pass over the map now waits until 15% of the reports are new, and what counts as a quiet round grows with the map. That gave 350 to 370 s, short of the goal of a quarter.

## What stands in the way

- About 41% of the slow site's replay is in bursts and locating, outside the calibrator.
- A map from a real cold start costs about 10 µs more than a true one, even with sums alone. It still searches for the arrays that it lacks.
- Intake is 1.8 µs and plain sounds 2.0 µs. The rest is mostly the fixed cost of each round.

## A second search for the cost

These are µs a report, from single runs on a loaded machine, which differ by a fifth. The new test for bends is included.

| | 0.7.0 | Before | After |
|---|---|---|---|
| Seed 171 from its true calibration, which 0.7.0 keeps solving | 250 | 12 to 13.5 | 12 to 13.7 |
| The same in its first 100 s of sound, after a silence | | 17 to 19 | 11 to 15 |
| Seed 301, 500 s after a cold start: the first 120 s | 45 | 21 | 16 |
| Its next 260 s, which hold the one solve that ends a cold start | 58 | 29 | 29 |
| The slow site (`python -m bench.slow_sites tied`, seed 311), in CPU seconds | 407 | about 250, under a profiler | 212 |

So a map from a real cold start costs 0.36 of what it did, or 0.5 with that solve, and the slow site 0.52. Both miss the goal of a quarter.

- A stored map counted as large only once 1,200 of its arrays had reported. So the first sounds after a restart in silence began a turn of 18 s, in every district at once. Placed arrays now count too.
- Lone sounds were sought round every late report on quiet ground. That fell from 7% of the cost to 2%.
- Nothing else is large. Without the solve, the plain sounds take 15%, the screen 12%, searches and audits 15%, publishing 13% and intake 11%. No other line of code takes 3%.
- The slow site is as flat: bursts take 32%, passes and solves 12%, and the joint filter 8%. No line but the locator's takes 3%.
- Longer pauses between rounds would save more, but every fault of a map does harm until the next round. That was not tried.
