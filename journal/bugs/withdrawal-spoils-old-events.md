# A withdrawal retracted shots of a week before, and blurred the rest

- **Found by:** An independent test of the HTTP interface (by a model).
- **How it showed:** 3 to 13 of 107 well heard shots were retracted, and the rest moved by up to 0.9 s.
- **Cause:** A refit used today's clocks.
- **Fix:** `site/backfill/past_calibration.py` reads a past sound with the clocks and air of the epochs that followed it. See [the
  design](../reports-owed.md).
- **Test:** `test_old_events_are_located_again_without_a_withdrawn_array` in `tests/site/test_past.py`.
