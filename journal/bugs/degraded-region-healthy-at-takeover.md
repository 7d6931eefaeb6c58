# A degraded region turned healthy at a takeover

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** It did so twice in one outage, for up to 5.6 s.
- **Cause:** A standby that had begun in the outage had no verdicts of its own, and the checkpoint's were up to 10 s
  old.
- **Fix:** A change of a region's state brings a checkpoint with it, and every standby takes its verdicts.
- **Test:** `test_a_degraded_region_stays_so_when_a_standby_that_began_in_the_outage_takes_over` in
  `tests/site/test_reachability.py`.
