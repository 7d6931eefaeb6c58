# A running saw is located after 4 s, and 2 s are promised (open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** Of 154 saws on the true calibration, 5% had a line within 2 s of their start. The median was 4.1 s, and
  nine in ten had one by 8.4 s.
- **Cause.** A detector reports a steady sound only every few seconds. The third array's report is received after a median of
  2.3 s, and within 2 s for only 28% of saws. Three rays meet by chance all the time, so a line needs five reports, and the
  fifth array's comes at 2.8 s. The locator's own evidence takes the other 1.3 s. [The
  table](../../docs/results.md#saws) has each step.
- **Fix.** None is possible with such detectors: a locator that published at the third report would still be late for seven
  saws in ten.
- **Test.** Expected to fail: `tests/locate/test_shortfalls.py`,
  `test_a_running_saw_is_located_within_two_seconds_of_its_start`.

For seven saws in ten, at most two arrays' reports have come after 2 s. Two false reports whose rays cross are the same input, so a `delayed` line by then would also be given for every such pair.
