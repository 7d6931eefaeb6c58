# After a boot number went lower, the first shots were never located

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** The shots of the first 130 s were stored, and had no event.
- **Cause:** A report that no clock covered was swept at once and dropped, unless its boot was above the known one.
- **Fix:** It is kept as a doubt (`site/backfill/unread_reports.py`), and is owed again whenever its boot's clocks change.
- **Test:** `test_reports_of_a_boot_without_a_clock_are_located_whenever_it_gets_one` in `tests/site/test_owed.py`.
