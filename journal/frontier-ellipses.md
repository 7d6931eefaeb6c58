# Honest ellipses on a slow, growing map

## The problem

`rollout` seed 51 missed 14.8% of its ellipses, where `fernmoor` missed 1%. The misses were under the ranger's horn, just beyond the
arrays placed so far, and all pointed one way. A new array is placed from sounds that were located from one side. It takes on their
error, and then confirms it.

## First answer: three margins

| Added to the shared error | Seed 51: misses, semi-major | Seed 52 |
|---|---|---|
| nothing | 14.8%, 21 m | 7.3%, 18 m |
| A: a new array inherits twice its landmarks' median sigma | 13.2%, 21 m | 6.5%, 19 m |
| and B: a solve's correction to a published array counts as its error | 9.7%, 24 m | 5.5%, 21 m |
| and C: four times the array's own sigma is shared too, fading below 1 m | 3.4%, 34 m | 2.8%, 27 m |

They were fitted on two seeds, C cost 10 to 50% of the area on sites that did not need it, and seed 1 still missed 5.5% of one kind.
We expected that a joint covariance of the arrays in each fix, G C Gᵀ, would replace all three.

## That guess was wrong

`python -m bench.alternatives.joint_covariance` works out G C Gᵀ from 96 draws of the solver's error. Its sigma, over that of the two parts
that an epoch already carries, as a median and 5% to 95% of the sounds:

| World | Among the arrays | From one side |
|---|---|---|
| `fernmoor` 2 | 0.90 (0.74-1.05) | 0.89 (0.75-1.06) |
| the second generator's | 0.99 (0.87-1.11) | 1.00 (0.85-1.15) |
| `grove` 2 | 0.81 (0.70-0.95) | 0.86 (0.76-0.98) |
| arrays 425 m apart | 0.81 (0.67-1.02) | 0.90 (0.76-1.15) |

So it says nothing new, and would add about 200 bytes to each placement. In `rollout` 1, fixes amid the arrays erred by 4.8 m an axis, where
position errors correlated over 300 or 800 m explained under 1 m. The map was wrong in ways that no covariance of the solve knew. We found two.

**The wind ran away.** The published wind reached 24 m/s, where the truth was 1.5. A steady wind delays sound as a slope across the clocks does,
and with few sounds nothing held the pair. The first order cancels, and the second bent and shrank the map. On a `rollout` of 50 arrays:

| The estimate fades over | Worst tenth of the run: error of the wind |
|---|---|
| never | 26 m/s |
| an hour | 10 m/s |
| ten minutes | 3.3 m/s |

We took 15 minutes. In a steady 10 m/s on a busy site the error is 1.1 to 1.3 times the oracle's, so the fading costs nothing there.

**The solve trusted the tracked clocks for days.** They follow the map's error, the solve bends the map to fit them, and they follow again. In the second
generator's `rollout` 3 the arrays' error grew from 2 m to 10 m on the last day, while the stated bending was 1 m. Solving its last evidence again:

| One clock offset for | Shape error | Scale error | Shape in two sound worlds |
|---|---|---|---|
| all time | 5.1 m | -0.73% | 1.40, 1.12 m |
| 6 hours | 1.4 m | -0.38% | 1.27, 0.93 m |
| **2 hours** | 0.95 m | -0.31% | 1.17, 1.05 m |
| 30 minutes | 1.06 m | -0.29% | 1.41, 1.01 m |

That is `calibrate/solve/shifts.py`. It runs only where the clocks' error is a fair share of a report's. It follows a solve with one offset a clock,
because a step between two parts may show in only one shift. Without that, a `rollout` of 50 arrays missed 11% of one kind. With it that is 6.4%, and the released code had 3.4%
with ellipses of twice the area. Putting C back left 5.5%.

**A third cause: a merge across a gap.** In a variant of that world, and in `rollout` 102, fixes between the two halves were 30 to 50 m out among arrays that were right. The halves had been
merged while few sounds crossed, and their clocks then ran apart by about 25 ms an hour, to 380 ms. A clock's sigma is against its neighbours, so no ellipse knew.

## What is left of the margins

Worst of all, first, final and each kind, in per cent; and the median final error.

| `rollout` | Released | Wind cured, C replaced | and A, B removed | Shifts, with A and B |
|---|---|---|---|---|
| first, 1 | 5.5; 9.0 m | 1.8; 5.9 m | 2.0; 5.9 m | 3.0; 7.2 m |
| first, 3 | 2.2 by kind | 8.1; 6.7 m | 10.9; 6.7 m | 2.9; 4.7 m |
| second, 1 | 1.6; 5.1 m | | 1.5; 3.9 m | 1.6; 4.3 m |
| second, 3 | 2.3 by kind | 5.2; 6.2 m | | 2.4; 4.8 m |

Growth and merging changed between these columns too, and one run is one draw, so only the large differences mean anything.

C is gone. In its place each fix adds 12 times what its clocks' stated errors do to it, which is large only where sounds are few. We tried four terms on
the recorded fixes of 53 worlds. The clocks' gave the least area at equal misses, and correlated position errors gave no gain at all.
A and B stay: they cost little on a settled map, and when a map is 30 m wrong, its last correction is the only sign of it. They were not tried without after the shifts.
