# In a degraded region, two reports that agreed often got no `delayed` line

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** After a quiet quarter of an hour, 4 of 20 exact pairs had none.
- **Cause:** The locator's prior follows the sounds lately found, and fell to a fiftieth. In an outage few are found,
  however many are made.
- **Fix:** In a degraded region the prior is at least the site's usual one.
- **Test:** `test_two_reports_in_a_degraded_region_get_a_line_however_long_it_has_been_quiet` in
  `tests/site/test_reachability.py`.
