# R37: wild reports or a slow backlog could set the site's time

- **Found by:** Reasoning, when clocks were first read from receipts.
- **How it showed:** A site's first reports were ten minutes old, and drained 1% or 5% faster than they were made. Every shot
  was dated ten minutes late.
- **Cause:** One array's lead rose too slowly to tell it from a live one's.
- **Fix:** The delays of all the arrays are pooled. While they fall by over 0.2% of the time that passes, nothing is live, and the
  site's time is a guess from the arrays' own clocks. Reports from the future had already been cured, by taking only steady leads.
- **Wrong guess:** That a share of reports read rightly was test enough. It hid 14% that were ten minutes out: lone sounds of the
  backlog had passed for live while the site's time was only a guess.
- **Test:** `test_a_first_backlog_that_hardly_gains_does_not_set_site_time` and
  `test_reports_from_the_future_by_every_array_do_not_move_site_time` in `tests/calibrate/test_live_clocks.py`.
