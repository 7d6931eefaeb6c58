# A backlog that was a week old was located badly or not at all

- **Found by:** An independent reading of the code (by a model).
- **How it showed:** It was not seen in use. A scripted site lost or blurred its shots.
- **Cause:** As for [a cancelled withdrawal](cancel-loses-old-sounds.md).
- **Fix:** `site/backfill/past_calibration.py` reads a past sound with the clocks and air of the epochs that followed it. See [the
  design](../reports-owed.md). An outage in which no array was heard is
  [another case](outage-of-weeks-loses-shots.md).
- **Test:** `test_a_backlog_that_is_a_week_old_is_located_by_the_clocks_of_its_time` in `tests/site/test_past.py`.
