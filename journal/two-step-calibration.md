# The two steps, the refinement, and what biased them

## The problem

Arrays must be within 2 m over 60 km², aligned with no scale. So the scale must be right to 5e-4. Noise is not the
obstacle: each of the large errors below was a bias, found by fitting simulated worlds with the true grouping.

## What each step gives

800 arrays, 5,000 sounds, seeds 1 to 3 of both generators. The start is off by 15 m, 5° and 20 ms, 3% too large, and bent by 200 m.

| After | Median error | Shape alone | Scale error |
|---|---|---|---|
| 1. directions | 87-100 m, at the start's scale | 20-64 m | |
| 2. times | 21-65 m | the same | 1e-4 to 5e-3 |
| 3. refinement | 0.9-1.4 m | 0.9-1.3 m | 1e-4 to 3e-4 |

Directions leave more than the 10-25 m that a prototype suggested, and iterating longer does not help (59 m after 3
steps, 61 m after 6). Our reading is that a map which keeps its angles can swell on one side almost for free. The
refinement reaches the same answer without the two steps, even from a start six times as bad (90 m, 30°, 120 ms). Their
worth is that step 1 needs no clocks, and step 2 no scale.

## Late onsets make the site too large

A faint onset is noticed late, and delay that grows with range passes for distance. Scale errors in units of 1e-4, on
seeds 1 to 6 of each generator. `r` is the range, `q` the range over the mean range of the sound's arrays, `σ` the
sound's timing sigma.

| Lateness learned as | First generator | Second generator |
|---|---|---|
| nothing | +16 to +35 | +16 to +17 |
| a function of `level_db` | +14 to +25 | +1 to +3; +17 where arrays send no level |
| a spline in `r` | -50 to -10 | -28 to -7 |
| a spline in `q` | +16 to +30 | -26 to -19 |
| `r²` | -10 to -1 | +3 to +7 |
| `q²` | -6 to +3 | -11 to -6 |
| **`q²` and `σ q²`** | **-5 to +2** | **-5 to 0** |

We expected `level_db` to win, and a flexible curve to beat a fixed one. Both were wrong. The level is noisy, so its
effect is underestimated. A curve's straight part is exactly a change of scale, so all rests on its slope near zero
range, where few sounds are. The square needs no such slope, and has a reason: intensity falls with the square of range.

About thirty forms were tried on those twelve worlds, so the table flatters the winner. On seeds 121 to 140 of both
generators, its scale error is 3.0e-4 and 3.5e-4 RMS. Delay truly in proportion to range cannot be seen by any method.

## Wind turns directions

A steady wind delays sound exactly as a slope across the clocks does, so we first took its mean as unobservable and
harmless. Then `weather` (two lobes and a strip, 5 m/s) came out 65 m wrong, and finer cells of air made it worse.

A wavefront's centre drifts with the air, so every direction leans downwind, by 0.8° at 5 m/s. The two lobes see the
strip from opposite sides, and turn in opposite senses. With that modelled the error is 3.6 m, and the mean wind is
found to about 0.2 m/s on both generators.

## Free regional speeds bend the map

One region's speed trades against its own scale. Median error on `fernmoor` 1 and on the second generator's `weather` 1, starting at the truth:

| Air | `fernmoor` | `weather` |
|---|---|---|
| one row for the site and all time | 1.14 m | 5.2 m |
| each region and minute free | 1.42 m | 3.5 m |
| **the same, with one minute's speeds linked by a Student-t law of 0.1 m/s** | **1.13 m** | **1.4 m** |
| cells of 24 arrays, linked | 1.16 m | 6.1 m |

Before the wind turned directions, free speeds cost more: 2.6 m by regions, and 4.9 m by cells of 50 arrays.

## The ground matters little

A sound's height is held to its nearest arrays', within 3 m plus a slope. Slopes from 0.03 to no prior at all moved the
scale by 1e-4 to 3e-4, and the shape by under 0.1 m. Tight priors flatten the hills by up to 40%. We kept 0.08. Heights
are good to 2-3 m against the neighbours, and to 6-10 m across the site.

## Why a room comes out too large

`python bench/real_data.py sustech FOLDER`: 15 real runs of four arrays and about 13 sounds, started at the survey, with no odometry.

| Fit | Scale, median (range) | Arrays, RMS |
|---|---|---|
| step 1 | | 0.29 m |
| step 2 | 1.07 (0.90-1.16) | 0.31 m |
| step 3 | 1.26 (1.10-1.77) | 0.44 m |
| step 3 by plain least squares | 1.67 (1.19-2.28) | 1.00 m |
| step 3, time errors shuffled among the sounds | 1.12 | 0.29 m |
| step 3, time errors reversed | 1.03 | 0.21 m |
| step 3, time errors over 0.5 ms removed | 1.07 | 0.20 m |
| step 3, no time errors | 1.06 | 0.19 m |

Ours inflates too, by less than plain least squares. With four arrays, a sound's four unknowns can fit its four times at
any scale. So the scale is only the ratio between how far the times say that a sound moved, and the angle through which
it moved. And no time can be seen to be an outlier, except against a direction.

Most of the excess comes from time errors of 1-4 ms that follow the geometry: in the runs we looked at, one array reads
early for sounds near it and late for far ones. Reversing those errors removes the inflation. Shuffling them leaves 1.12,
and the directions alone give 1.06. The solver itself is [not biased](real-recordings.md).

The stated sigma of the scale, 0.05, does not cover this. A forest sound has 15 arrays and not 4, so a wild time is
seen and set aside. But a small error that grows with range does the same harm there, and that is the lateness above.
