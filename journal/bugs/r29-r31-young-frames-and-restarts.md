# Young frames missed, above all when the calibrator restarted

- **Found by** our own benchmarks, and a fault check of an earlier release.
- **How it showed.** With a restart every 2.3 hours, 37% of one `rollout` frame's final ellipses missed for two hours. With a kill every 30 to 60 s
  in a cold start, a frame that few ties had placed had 131 of 203 arrays over 50 m out.
- **Cause.** A small frame's scale, and a fit to a few ties, were stated more surely than they were known. A restart inherits both.
- **Fix.** Earlier changes widened [small frames](../one-gate.md) and [tied ones](../tied-ellipses.md), but these cases had not been run again.
  A frame that holds only three to five of the ties now also [covers a wrong one](r30-few-ties.md).
- **Test.** `test_ties_hold_though_the_calibrator_starts_again_every_45_seconds` in `tests/calibrate/test_hard_ground.py`. The slow site takes a quarter of an hour, and has none.

| Case | Misses | Worst 500 lines | Semi-major | Recall |
|---|---|---|---|---|
| `bench.slow_sites rollout`, seed 6301 | 0.43% | 5.0% | 22 m | 99.8% |
| the same with `--restart-hours 2.3` | 0.45% | 4.4% | 25 m | 99.5% |
| fresh: 26001, with those restarts | 0.31% | 6.4% | 42 m | 99.3% |
| tied `fernmoor`, restarted every 30 to 60 s: five fresh seeds of 200 arrays, two of 800 | 0.09 to 0.78% | | 11 to 14 m | 99.9% or more |

Whole runs are well inside the 5%, but a stretch of 500 lines can still pass it. No array was ever wrongly `calibrated` in those seven. They are replays whose calibrator is started again from its last epoch, and not live kills.
