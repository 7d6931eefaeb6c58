# A report was in two live events

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** After site time was mended by 600 s, a sweep put 1,870 reports into second events.
- **Cause:** The arbiter finds a report's owner among the events near its time, and a misdated event is not among them.
- **Fix:** `site/backfill/misreadings.py` reads the feed back when a clock is corrected, and revises or retracts what no longer
  fits. Sweeps wait for it if the error is over 5 s.
- **Test:** `test_events_that_a_wrong_clock_dated_are_corrected_and_not_doubled` in `tests/site/test_past.py`.
