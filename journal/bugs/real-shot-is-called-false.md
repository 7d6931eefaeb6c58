# A real shot that never got a position was sent to phones as "was false"

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** A week after a `delayed` alert, or 50,000 lines after it, phones rang with "RETRACTED: Gunshot". The incident left history, even if a ranger had confirmed it.
- **Cause:** Every `delayed` event was owed a position or a retraction, so that a new leader need not read the feed back for ever. No tool could tell that retraction from a false alarm's.
  The arbiter had the same fault. It retracted such an event when another sound took a few of its reports, since the rest could not be located.
- **Fix:** A `delayed` event that has an incident is owed nothing, and stands. No leader keeps track of it, since the backfill finds it by its reports. If it loses a few reports, it is revised without them.
  A flag on the retraction lost to this: every tool, query and client would have had to learn that some retractions are not retractions.
- **The same mistake elsewhere:** A pair of reports from a degraded region has no incident and alerts nobody, yet it passed for the event of their whole shot. It now explains nothing.
- **Tests:** `test_a_line_that_no_map_locates_is_never_retracted` in `tests/site/test_unplaced.py`, the last test of `tests/site/test_arbiter.py`, and the last of `tests/site/test_lost_sounds.py`.
