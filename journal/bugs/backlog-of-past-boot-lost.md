# The backlog of a boot inside an outage was never located

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Arrays rebooted twice in a five-minute outage. None of the 41 to 53 shots of the middle boot was
  located.
- **Cause.** Clocks were sought only for an array's newest boot, so no row ever covered the middle one.
- **Fix.** `clocks/repair/clock_segments.py` seeks a clock for each run that has reports and no row. A run whose time nothing tells
  stays unread.
- **Test.** `tests/calibrate/test_clock_runs.py`: `test_a_boot_that_began_and_ended_in_an_outage_gets_a_clock`,
  `test_a_past_boot_stays_unread_if_nothing_tells_its_time`.
