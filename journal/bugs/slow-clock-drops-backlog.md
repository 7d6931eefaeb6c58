# A backlog that came while the service's clock was slow was never located

- **Found by:** An independent test of disks and machines' clocks (by a model).
- **How it showed:** 0 of 20 shots were located after the clock was set.
- **Cause:** A report from the future was taken to have a wrong clock, and its debt was cleared.
- **Fix:** It is a doubt, and is owed again when the service's clock leaps or a new leader begins.
- **Test:** `test_a_backlog_that_came_while_the_services_clock_was_slow_is_located_once_that_is_set` in
  `tests/site/test_owed.py`.
