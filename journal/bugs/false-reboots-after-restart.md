# A restarted calibrator listed reboots that never happened

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Ten arrays' boot counters were reset, and the node was restarted. It listed 30 reboots.
- **Cause.** It reads recent reports again, and took any higher boot for a reboot, however old the report.
- **Fix.** `clocks/receipts/boots.py`: no report from before the present boot began is a reboot.
- **Test.** `tests/calibrate/test_clock_runs.py`:
  `test_a_restarted_calibrator_finds_no_reboots_in_what_came_before_a_counter_was_reset`.
