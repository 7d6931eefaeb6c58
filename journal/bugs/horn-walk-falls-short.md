# With no fixes, 13 test sounds a km² calibrate under 90% of the arrays (open)

- **Found by** `python -m bench.quiet_forest --fixes 0 --test-sounds 13 --days 2 --generator both --first-seed 4000 --seeds 3`.
- **How it showed.** At the end, 62 to 90% of the first generator's arrays were calibrated and within 50 m, and 42 to 78% of the second's. With 11 a km² those were 63 to 87% and 0 to 80%.
  No world had over 2.5% misses, and one had a ghost.
- **Cause.** It is not known, and nothing has been tried. These sites use the map from sounds alone, which makes no use of a test sound's place. Release 0.5.0 has not been measured on the same worlds.
- **Test.** `tests/site/test_horn_walk_share.py`, which is expected to fail.
