# An array that reports only noise got a place

- **Found by** the [fault check](../fault-check.md#release-080). Its extra gateways sent invented reports, seven a second for each array, with random times and one of four bearings.
- **How it showed.** In four of seven such runs, one or two of 36 invented arrays became `calibrated`, one with an ellipse of 10 m. It then went back and forth between that and `unconfirmed`.
  The harm to events was slight: one line of 9,637 cited such a report.
- **How often.** In a replay, 4 of 100 were placed within 170 s, and as many at commit 02bb380f. In a smaller world, 21 of 40 were placed with four bearings, and none with bearings from all round.
- **Cause.** The chance of a match comes from the array's own habits of bearing, with ten scattered reports added. Each report counts by its chance of being a lone sound, and those of a stuck array all have next to none.
  So the ten outweighed 500, and its bearings passed for even. Each false placement stood on its edge, where every level sound projects onto two opposite azimuths.
- **Fix.** Where under a tenth of the reports are lone, the ten weigh less in proportion. Of 20 broken arrays, 14 had been placed, and none is now with two, four or eight bearings.
- **Tried first.** To weigh them as each report itself also worked, but changed every map a little. Two tests of slight steps in `test_dating.py` and `test_checker.py` then failed in turn, one with only 53% of reports on time.
  They depend on [when the rounds fall](slight-steps-are-dated-late.md), and that weakness is not mended.
- **Wrong guess.** A narrower cell for the habits changed nothing.
- **Test.** The case of four bearings in `tests/calibrate/test_broken_arrays.py`.
