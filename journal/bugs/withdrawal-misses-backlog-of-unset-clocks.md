# A withdrawal retracted sounds whose other reports had come late from far-off clocks

- **Found by** an independent test of the core (by a model).
- **How it showed.** 25 of 72 sounds with four or more good reports were retracted for good.
- **Cause.** Such reports are sought by what their clocks showed, but only up to the event's own last report. The backlog
  came after it.
- **Fix.** The look round an event searches up to the site's newest report.
- **Test.** `tests/site/test_past.py`: `test_a_withdrawal_keeps_a_shot_whose_other_reports_came_late_from_clocks_at_1970`.
