# The backlog of an outage of weeks lost or misdated shots

- **Found by:** The property test, `tests/site/test_any_order.py`.
- **How it showed:** After a whole site had been cut off for three weeks, shots with 13 reports had no event, or were 2 s out.
- **Cause:** The clocks before and after the outage were each read along their own rates, which a few minutes of sounds
  had taught. Reports of one shot came out up to 170 s apart.
- **Fix:** `_bridged` in `site/backfill/past_calibration.py` draws each clock through both readings. Its error is that of a random walk
  tied at both ends, but no more than a crystal's rate allows. With the walk alone, two shots were still lost.
- **Test:** `test_the_backlog_of_an_outage_of_weeks_is_read_between_the_clocks_before_and_after_it` in
  `tests/site/test_past.py`.
