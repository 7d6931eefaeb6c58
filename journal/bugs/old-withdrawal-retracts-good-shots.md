# Withdrawing one array retracted every shot of a month before

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** 134 of 134 were retracted, and cancelling brought none back.
- **Cause:** Clocks that ended 30 days ago are not in today's epoch, and a report with no clock was taken for no report.
- **Fix:** `site/backfill/past_calibration.py` reads a past sound with the clocks and air of the epochs that followed it. See [the
  design](../reports-owed.md). Forgotten clocks are put back on today's placements.
- **Test:** `test_old_events_are_located_again_without_a_withdrawn_array` in `tests/site/test_past.py`.
