# A later clock moved good events to after their reports' receipt

- **Found by:** The property test, `tests/site/test_any_order.py`.
- **How it showed:** After a step in a quiet forest, a shot that had been right was revised to 27 s later, and then stood twice.
- **Cause:** The clock after the step covered reports from before it, and the core believed every newer reading.
- **Fix:** A reading that is over a second after its report's receipt is ignored, unless the epoch of that time agreed.
- **Test:** `test_a_later_clock_that_dates_reports_after_their_receipt_spoils_no_event` in `tests/site/test_past.py`.
