# A later clock moved good events to after their reports' receipt

- **Found by:** The property test, `tests/site/test_any_order.py`.
- **How it showed:** After a step in a quiet forest, a shot that had been right was revised to 27 s later, and then stood twice.
- **Cause:** The clock after the step covered reports from before it, and the core believed every newer reading.
- **Fix:** A reading that is over a second after its report's receipt is ignored, unless the epoch of that time agreed.
- **Again after a reboot** (seed 426). All clocks stepped back 113 s, 13 s after a reboot, and the boot's first clock dated 14 shots 113 s after their receipt.
  The epoch of that time had no reading to disagree with. Such a reading is now ignored too, unless the array had never had a clock. Those shots are withheld.
- **Tests:** `test_a_later_clock_that_dates_reports_after_their_receipt_spoils_no_event` and `test_a_rebooted_array_s_first_clock_dates_no_report_after_its_receipt` in `tests/site/test_past.py`.
