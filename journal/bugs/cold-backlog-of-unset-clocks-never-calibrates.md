# A first backlog from clocks that start at 1970 made no map

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Arrays heard 600 shots before their radio first came up. 25 minutes later none was calibrated, though
  heartbeats came live.
- **Cause.** The linker took the clocks of a backlog as they stood, days apart, so it paired no reports. Heartbeats never
  reached it.
- **Fix.** Each clock is centred on its live deliveries, heartbeats included, and a new frame's time is set by those.
- **Test.** `tests/calibrate/test_live_clocks.py`:
  `test_a_first_backlog_of_clocks_that_were_never_set_makes_a_map_once_heartbeats_come`.
