# A restore under a clock that was ahead moved the service's clock for good

- **Found by:** An independent test of disks and clocks (by a model).
- **How it showed:** `received` was a day ahead on all three nodes.
- **Cause:** The restore stored that machine's time as `published_s`, the floor of the service's clock.
- **Fix:** The backup's own time stays.
- **Test:** `test_a_clock_that_is_ahead_does_not_set_the_services` in `tests/cluster/test_restoring.py`.
