# An array that reports only noise gets a place (open)

- **Found by** the [fault check](../fault-check.md#release-080). Its extra gateways sent invented reports, seven a second for each array, with random times and one of four bearings.
- **How it showed.** In four of seven such runs, one or two of 36 invented arrays became `calibrated`, one with an ellipse of 10 m. It then went back and forth between that and `unconfirmed`.
  The harm to events was slight: one line of 9,637 cited such a report.
- **How often.** In a replay, 4 of 100 were placed within 170 s, and as many at commit 02bb380f. In a smaller world, 21 of 40 were placed with four bearings, and none with bearings from all round.
- **Cause.** Not traced. The bearings repeat exactly, as those of a stuck direction finder might. `tabulate_heard` spreads an array's habits over 0.15 rad, so it may understate the chance of a match.
- **Test.** The case of four bearings in `tests/calibrate/test_broken_arrays.py` is expected to fail.
