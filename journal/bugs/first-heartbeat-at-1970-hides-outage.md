# One heartbeat from an unset clock hid an outage

- **Found by:** An independent test of overload and odd input (by a model).
- **How it showed:** A silent site was still healthy after 30 missed heartbeats.
- **Cause:** The first gap, 57 years by the array's clock, fell by only a tenth with each heartbeat.
- **Fix:** A gap counts only if the array's clock and the receipts agree on it, and the first three may cut the estimate
  at once.
- **Test:** `test_a_heartbeat_from_before_the_clock_was_set_does_not_hide_an_outage` in
  `tests/site/test_reachability.py`.
