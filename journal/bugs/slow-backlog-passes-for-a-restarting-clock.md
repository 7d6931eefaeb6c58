# A backlog that drained slowly got sound arrays named as having broken clocks

- **Found by:** an independent test of a province (by a model).
- **How it showed:** after a power cut, 20 healthy arrays had the refusal `clock_restarts`.
- **Cause:** a delivery counted as a restart if its time had made less than half the way of its receipt. Each piece of a slow backlog does that, and the fresh reports between the pieces were passed over.
- **Fix:** a clock that has started again never regains its lead over the receipts, so a report that does takes the count back. The rule uses no `seq` or `boot`, since the firmware that it is about may restart either at each wake.
- **Test:** `tests/calibrate/test_slow_backlogs.py`.
