# With no fixes, 13 test sounds a km² calibrate under 90% of the arrays (explained, and open)

- **Found by** `python -m bench.quiet_forest --fixes 0 --test-sounds 13 --days 2 --generator both --first-seed 4000 --seeds 3`.
- **How it showed.** At the end, 62 to 90% of the first generator's arrays were calibrated and within 50 m, and 42 to 78% of the second's.
- **Cause.** That counts them two days after the walk. On seed 4002 the walk calibrates 53 of 60, and at the end 20 have rebooted and wait for sounds to give them a clock.
  They keep their places, and their directions are used. The rest of the shortfall is arrays whose places the walk leaves vague.
- **The control.** Release 0.5.0 does no better. These are the arrays of 60 that are calibrated after six hours, on the first generator. The second was not run.

  | Seed | 4000 | 4001 | 4002 | 4003 |
  |---|---|---|---|---|
  | Release 0.5.0 | 58 | 52 | 56 | 48 |
  | Commit 46e0fed | 58 | 52 | 56 | 47 |

- **Test.** `tests/site/test_horn_walk_share.py`. Its case of two days is expected to fail.
