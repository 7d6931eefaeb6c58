# A saw with noisy bearings lost half of its lines

- **Found by:** An independent test of busy sites (by a model), in a fix that no release had.
- **How it showed:** Five saws whose bearings erred by 6° got 25 events, against 52 in 0.6.0.
- **Cause:** Jumping bearings widen a run, so that its ellipse holds two close saws. That took its lines past the limit
  for vague ones, which come only every 30 s.
- **Fix:** Vagueness is judged on a fit without the learned extent. The saws have 52 events again, and none misses.
- **Left:** Their ellipses are 84 to 113 m, against 50 to 77 m in 0.6.0, where three of 96 missed.
- **Test:** `test_a_lone_saw_keeps_its_lines_though_its_bearings_are_noisy` in `tests/locate/test_shortfalls.py`.
