# A report was in two live events

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** After site time was mended by 600 s, a sweep put 1,870 reports into second events.
- **Cause:** The arbiter finds a report's owner among the events near its time, and a misdated event is not among them.
- **Fix:** `site/backfill/misreadings.py` reads the feed back when a clock is corrected, and revises or retracts what no longer
  fits. Sweeps wait for it if the error is over 5 s.
- **Test:** `test_events_that_a_wrong_clock_dated_are_corrected_and_not_doubled` in `tests/site/test_past.py`.

## A straggler in a line with no position

An array's first report came 34 s late, and so passed for a prompt one. A `delayed` line took it at its receipt. The backfill later gave it to its own sound, having looked only
round the receipt of that sound's first report. `site/feed/anchors.py` now states the rule for all writers: each report is sought round its own receipt and its own time, and a line
with no position lists only reports that lead to it. An index of lines by report would need no rule, but a backlog's lines each span its whole range of ids, so ranges could not narrow a search.
