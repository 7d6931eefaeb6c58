# Measuring a bend from the residuals

**Problem.** After a smooth bend of 60 m, 5 to 12% of a run's ellipses missed, and the map stayed bent for two minutes. The checker counts reports that are missed or over two sigmas
off time, and a bend leaves nearly all of them inside that. [Widening by those counts](odds-that-widen-ellipses.md) gained nothing.

**Idea.** The residuals' signs hold what their counts lose. A bend turns and stretches each patch of the map, and both are linear in the residuals. A place is out by the integral of that strain,
which is about the strains' scatter times the area's radius.

Residuals were logged from runs on seeds 1 and 2. Cells are the median distance of a patch's strain from the site's, in thousandths, once the map had settled.

| | Stretch | Turn |
|---|---|---|
| Right `fernmoor`, `churn`, `rain`, `rifles`, `saws`, `weather` and `camps` | 0 to 2 | 1 to 4 |
| Right `mountains` | 1 to 5 | 1 to 3 |
| A bend of 30 m, from the first round | 6 to 10 | 3 to 6 |
| A bend of 60 m, likewise | 10 to 18 | 7 to 12 |

Hills give a stretch but no turn, so the turns must agree before anything is widened. A median keeps one wrong district from widening its whole area.

These are the misses in a whole run of `bench.corrupted_feed "bend 60 m"`, in percent. Recall was 100%.

| | Seed 11 | 12 | 13 |
|---|---|---|---|
| Before | 4.6 | 11.6 | |
| Patches of 5 arrays | 1.6 | 4.8 | |
| **Patches of 8 to 16** | 0.5 | 3.0 | 2.4 |

The harm ends after 15 or 16 s, which is the first round that hears anything. Until then 6 to 41% of lines are bad. Both rows also bring the next solve forward, and the two changes were not measured apart.
No bend was reported in 24 right worlds of 12 scenarios (seeds 61001 and 61002, with 60 and 120 arrays), of which one never had a map. Larger sites were not run.

**Test.** `test_ellipses_soon_hold_a_smooth_bend` in `tests/calibrate/test_checker.py`, in dry weather and in a downpour.

## One field for the whole frame

**Problem.** A resting map of 2,800 arrays did not notice a bend of 60 m across 1,000 of them for 99 s or more, and 23 to 54% of the ellipses there missed. The test above compares each patch with the median of its
area, which is 4 km across. A bend that is 10 km across strains all the patches of an area alike.

**What was wrong in our guess.** We took it for a lack of evidence, and planned a second test with a longer memory. There was ample evidence, in the two shears, which had not been measured at all.
After 8 s at peak a patch's shear is known to 1.0 thousandths, its stretch to 1.9 and its turn to 4.2. A right map's shears scatter by 0.5. So the memory became shorter, 10 reports for 25.

**Design.** Each sound's place and time are eliminated, which leaves normal equations in the four strains. One field of shifts is fitted to all the patches. It is made of polynomials and of bumps of several widths.

| Statistic | Right maps | 20 s after the bend | |
|---|---|---|---|
| The Bayes factor of the field | -100 nats | -70 nats | It pays for every mode, of which a bend uses a few. |
| Bumps alone | | | They found a fifth of a bend that keeps its angles, and the polynomials two thirds. |
| **The largest shift, in sigmas of its own noise** | 1.1 to 1.9; at most 3.2 | 7.7 to 10 | The threshold is 3.5, and 4 m. |

The right maps were two districts, and ten scenarios with 60 and 250 arrays (seeds 41 and 42). The 3.2 is a `slope` whose rim was truly 45 m out. The fit and its sums cost about 0.5 µs a report.

| A bend of 60 m across 1,000 arrays | Noticed after | Misses there, every 20 s from the bend, in percent | Mended after |
|---|---|---|---|
| Seed 171 from its true calibration, before | 99 s | 23 in all | never |
| The same now | 15 s | 21, 2, 2, 1, then 1 or less | 179 s |
| Seed 301 from a cold start | 10 to 17 s | 32, 6 to 12, 2 to 4, then 0 | 158 s |

Recall stayed at 99 to 100%. The median semi-major there goes from 12 or 14 m to between 25 and 72 m, and is 28 to 33 m after five minutes.

**Mending.** A solve after 45 reports an array moved no array by over 17 m, since the kept sounds from before the bend held it. Without those it moved none by over 3 m, since the priors from before a restart held it.
So a large map now drops both, and waits for 120 reports an array. Applying the fitted field directly was not tried: it finds only a third of a wide bend at first.

## Why a planted true calibration bent at its first solve

It rests on no observations, so its first solve drops its priors. With 31 observations an array, that solve moved the arrays by 1.5 m at the median, against a stated bending of 2.2 m. That much is honest.

But a placement with *thin evidence* kept its place by being left out of the solve, with all that it had heard. A planted sigma of 0 makes any evidence thin. In seed 171 those arrays were a quiet band across the map,
so the two halves were solved almost apart. After a shift of 60 arrays the clocks came out 37 ms wrong, and the checker then withdrew 1,400 well arrays. A real map can meet the same after a restart and a fault.
Such placements now take part in the solve, and only their own answers are dropped. The same solve then moves the median array 1.1 m for 4.2, leaves the clocks at 6 ms, and nothing more is withdrawn.
