# With eight ties, the median ellipse was over 15 m (regression fixed; open for vague ties)

- **Found by** our own benchmarks of 0.4.0.
- **Cause.** The allowance for ridges that came with a69e563 grew with the ground's roughness, which counts knolls and the errors of the
  heights too. The same commit put sounds on a plane through their arrays, which let the map bend into a dome.
  [tied-ellipses.md](../tied-ellipses.md) has the account.
- **Fix.** 27984a1 measures ridges by the detours between neighbours, and holds sounds 3 m below the arrays.
- **Test.** `test_eight_honest_ties_add_under_15_m_to_the_usual_ellipse` in `tests/calibrate/test_limits.py`, whose case of 14 m phones is
  expected to fail; and `tests/calibrate/test_distortion.py`.

| Tied world | 0.3.0 | 0.4.0 | Now | Misses | Recall |
|---|---|---|---|---|---|
| `fernmoor` 2001 | 13.7 m | 15.0 m | 14.0 m | 0.34% | 99.94% |
| 2003 | 13.6 m | 16.9 m | 14.7 m | 0.42% | 99.95% |
| 7205, uneven | | 16.8 m, live | **15.3 m** | 0.32% | 99.90% |
| fresh: 26001, 26002 | | | 12.1, 12.3 m | 0.40, 0.18% | 99.93, 99.97% |
| second generator: 2001, 26001 | | | 12.9, 11.5 m | 0.38, 0.28% | 99.92, 99.94% |
| second generator: 26002 | 17.7 m | 18.4 m | **17.9 m** | 0.34% | 99.96% |
| third generator, hills of 15 and 40 m | | | 12.6, 14.6 m | 0.31, 0.28% | 99.97, 99.96% |
| `churn` 2001, 26001 | | | 10.9, 13.9 m | 0.29, 0.31% | 99.98, 99.97% |
| `churn`, second generator, 26001 | | | **15.05 m** | 0.37% | 99.89% |

## What is left is the ties

We looked for another allowance to remove. These are the parts of the arrays' shared error at the last epoch, as 95% radii.

| World | Its phones claim | Whole | Ties | Bending | Relief |
|---|---|---|---|---|---|
| `churn` 2001 | 4 to 9 m | 8.6 m | 8.1 m | 2.0 m | 1.6 m |
| `fernmoor` 2003 | 5 to 9 m | 11.7 m | 11.0 m | 3.2 m | 1.7 m |
| second `fernmoor` 26002 | 9 to 12 m | 15.6 m | 15.3 m | 2.2 m | 1.6 m |

Sound says nothing of where a map lies or how it is turned, so the ties' part goes with their accuracy and spread alone. With no other
error at all, 26002 would still be over 15 m, and a thousand fresh draws of its ties gave 15.3 to 19.1 m (5th to 95th percentile). Only their margin of 2.25 could go. Without it
6.8% of honest sites miss over 5%, against 0.2%, and 67% of those whose phones flatter themselves twofold. That trades size for misses, so it stays.

Another simulator gave 21 m, and 27 m under churn. We do not have its worlds, so those figures are not explained.

**Heights** are as good as in 0.3.0 again: [r44-heights.md](r44-heights.md).

## A second search for the growth since 0.5.0

Six `mixed` worlds of the third generator (seeds 901 to 906) have 12.6 to 30.4 m in 0.5.0. At e31821f5 they differ by −0.1 to +0.7 m, so they do not show the growth either.
Seven more had hills, path biases, gusts, wandering clocks, walls or busy spots. In none of those did a suspicion, a bend or the unfolding of ridges add anything to the median.
Their ties gave 10.1 to 12.7 m, and all other shared errors together raised that by only 0.3 to 1.6 m. The rest of their 12.4 to 20.0 m is the fix's own.
So no allowance was found that applies without evidence, and none was removed.
