# After a step back, an array's new clock began hours late (fixed)

- **Found by** `python -m bench.any_order`, seed 7633, which lost a shot.
- **How it showed.** All clocks restarted from 1970 in a quiet spell. Three of the shot's six arrays had the right new line, but it covered only times from 20 hours on. Until then their reports were of no use.
- **Cause.** A step that a lone sound shows was dated by the first delivery of the array's run, if it had one. These arrays had a run of slightly slow deliveries from before the step, whose times are on the old clock.
- **Fix.** A run dates a step only if the sound's report has its lead (`Jumps.are_in_runs`).
- **Tests.** `tests/calibrate/test_quiet_clocks.py`, and that seed in `tests/site/test_any_order_open_worlds.py`.
