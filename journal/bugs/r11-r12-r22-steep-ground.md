# On ridges and slopes, over 5% of ellipses missed

- **Found by** our own benchmarks of 0.4.0.
- **Cause.** Sound from behind a ridge comes from its crest, so the solve swings the far slope up and outward. A young map on a slope bends into a saddle.
- **Fix.** 27984a1 learns how far directions follow crests, and covers each slope's swing: [crests.md](../crests.md), [two-slopes.md](../two-slopes.md).
  The shape is covered and not cured, so these ellipses are wide.
- **Tests.** `tests/calibrate/test_unfolding.py`, and `test_ellipses_hold` in `test_hard_ground.py`, which again runs both its worlds at 240 s.

Every run below meets every Must of right answers, so no array is wrongly `calibrated` for long.

| World | Misses | Semi-major | Recall |
|---|---|---|---|
| second `mountains` 8003, untied and tied (5 to 6% in 0.4.0) | 0.42, 0.48% | 38, 30 m | 99.8% |
| 1004, tied (7% of one kind) | 0.16% | 49.5 m | 99.97% |
| fresh: 26001 to 26003, both ways | 0.25 to 0.35% | 20 to 70 m | 99.7% or more |
| `slope` 1, 60 arrays, 240 s, tied (5.6% of one kind) | 1.86% | 31 m | 99.76% |
| fresh: 26001 to 26003, both generators | 0 to 0.71% | 22 to 30 m | 99.7% or more |
