# With true clocks, a slow machine holds every position back (open)

- **Found by:** A reading of the project's records (by a model).
- **How it shows:** With `calibration.true_clocks`, and machines whose clocks are ten minutes slow, each shot is located ten minutes late. Its place and time are right.
- **Cause:** Its reports seem to come from the future. The live locator turns them away, and the backfill waits until their time has passed.
- **Why it is open:** Two remedies were traced through the code, and neither was built.
  The arrays' clocks could share one offset that their receipts give. Each `time` would then be as wrong as the machine, and when the machine is put right, its receipts look like a slow link's, so the offset could stay.
  Or the backfill could take such sounds at once. But that wait is also what keeps an array's wild clock from making a line in the future, and lines would be published before their own `time`.
  Both put a wrong answer in the place of a late one. The machines' clocks must be set from a time server.
- **Test:** `tests/site/test_slow_machine_clock.py`, whose second case is expected to fail.
