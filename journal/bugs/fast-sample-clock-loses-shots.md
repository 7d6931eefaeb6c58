# Clocks that all run 0.5% fast locate almost nothing on a quiet site

- **Found by:** An independent test of quiet forests (by a model), with a generator of its own.
- **How it showed:** With 5,000 ppm, 1 of 26 shots was located, and the region became `degraded`. With 700 ppm all were. Release 0.6.0 is worse.
- **Cause:** The prior of the drifts is centred on zero, so each heartbeat passes for a step.
- **Tried in vain:** Letting the learned spread of the drifts rise to 1% changed nothing, since no run lasts long enough to show a drift. A fix must learn a drift that all clocks share before steps are sought.
- **Test:** `test_a_shot_is_located_although_every_clock_runs_half_a_percent_fast` is expected to fail.
