# A search for missed shots took the reports of misdated events

- **Found by** CI. No release had it.
- **How it showed.** Clocks that were 600 s out were mended, and the leader restarted a second later. The new one gave two shots `delayed` lines, while their misdated events still held the same reports.
- **Cause.** A new leader searches the reports that its predecessor may have missed, once the backfill is settled. It seemed so, because the epochs that show the wrong clocks had yet to be read.
- **Fix.** The search also waits for that reading.
- **Test.** `test_events_that_a_wrong_clock_dated_are_corrected_and_not_doubled` in `tests/site/test_past.py`.
