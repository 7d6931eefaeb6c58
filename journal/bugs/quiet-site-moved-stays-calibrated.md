# A quiet site that had wholly moved stayed calibrated

- **Found by:** An independent test of arrays' places (by a model).
- **How it showed:** Five hours and 360 sounds after all 30 arrays had moved 3 km, they were `calibrated` at their old
  places, and no region said anything.
- **Cause:** The linker was asked only if reports came 1.5 times as fast as the usual false ones, which never happens
  where under a third are real.
- **Fix:** It is always asked, at 45 unexplained reports an array and at least every 240 from then on. That is safe now
  that far sounds refute nothing.
- **Test:** `test_a_quiet_site_that_is_moved_among_many_false_reports_is_set_aside_and_placed_again` in
  `tests/calibrate/test_map_evidence.py`.
