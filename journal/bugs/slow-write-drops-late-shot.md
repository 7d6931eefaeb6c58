# A late shot was never located when a write to the log was slow

- **Found by:** An independent test of the core (by a model).
- **How it showed:** Its reports were acknowledged, and it had no event.
- **Cause:** The locator judged lateness by its own clock, and the backfill by the receipt. Each left the reports to the
  other.
- **Fix:** The backfill goes by the time at which a report is read, and takes any that is 9 s late, where the locator
  gives up at 12 s.
- **Test:** `test_a_late_shot_is_located_although_its_write_to_the_log_was_slow` in `tests/site/test_owed.py`.
