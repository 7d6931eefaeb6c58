# A former leader overwrote a newer position

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** Paused in the middle of an update and resumed after its successor's correction, it left EarthRanger and
  TAK 300 m out.
- **Cause.** Neither tool orders writes, and the successor took its own for the last.
- **Fix.** A call ends within 30 s of reading its incident, CoT events are dated by that reading, and a successor repeats
  whatever its predecessor may have had on its way. See [late-writes.md](../late-writes.md).
- **Test.** `tests/connectors/test_outbox.py`:
  `test_a_tool_that_shows_the_last_write_ends_with_the_truth_though_writes_land_late`.
