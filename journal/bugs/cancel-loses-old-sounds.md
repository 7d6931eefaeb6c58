# Cancelling a withdrawal of old reports brought back only some shots

- **Found by:** An independent test of the HTTP interface (by a model).
- **How it showed:** After a week, 37 to 80 of about 140 came back, with ellipses six times as long.
- **Cause:** The backfill read them by today's clocks, which are unsure by seconds a week back.
- **Fix:** `site/backfill/past_calibration.py` reads a past sound with the clocks and air of the epochs that followed it. See [the
  design](../reports-owed.md).
- **Test:** `test_cancelling_a_withdrawal_brings_old_sounds_back` in `tests/site/test_past.py`.
