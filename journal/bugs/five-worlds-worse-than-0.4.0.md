# Five of 240 worlds break a target that release 0.4.0 met (open)

- **Found by** the project's own run of every scenario, on seeds 41001 to 41005.
- **How it showed.** `offpeak` 41001 has 1.44% twins, against 0.56%. The second generator's `steps` 41002 and 41003 have
  1.02% and 1.05%, against 0.86% and 0.98%. `mountains` 41005 has a tied semi-major of 55 m, against 23 m, with 0.18% misses
  against 0.62%. In `camps` 41004 a wrong array stays `calibrated` for 128 s. Five other worlds, whose ellipses missed, now
  pass.
- **Cause.** Not traced.
- **Fix.** None has been tried.
- **Test.** `tests/calibrate/test_limits.py`: `test_a_world_that_release_0_4_0_got_right_is_still_right` is expected to fail
  on `offpeak` and `mountains`. The other three are too near their limits, or too long.
