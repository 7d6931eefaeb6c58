# After a restart, a shot that a wrong clock had dated got a second, `delayed` event

- **Found by:** The full tests, in a fix that no release had.
- **How it showed:** The new event cited reports of the old one, which breaks the third rule of order.
- **Cause:** A new leader searches again the reports that its predecessor may not have lived to look at. It sought their
  events by the time of the sound, and the old event's was ten minutes out.
- **Fix:** It also reads back the feed as far as those reports' receipts, and leaves alone every report that a line cited.
- **Test:** `test_events_that_a_wrong_clock_dated_are_corrected_and_not_doubled` in `tests/site/test_past.py`.
