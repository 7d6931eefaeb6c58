# Debts were dropped when boot counters went lower

- **Found by:** An independent test of disks and machines' clocks (by a model).
- **How it showed:** On a node, 0 of the first 10 shots were located.
- **Cause:** A report that no clock covered was swept at once and dropped, unless its boot was above the known one.
- **Fix:** It is kept as a doubt (`site/backfill/unread_reports.py`), and is owed again whenever its boot's clocks change.
- **Test:** `test_reports_of_a_boot_without_a_clock_are_located_whenever_it_gets_one` in `tests/site/test_owed.py`.
