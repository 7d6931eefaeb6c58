# After a restart, a region that was cut off showed as healthy

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** It stayed so for as long as the outage lasted.
- **Cause:** Heartbeat gaps were only in memory, and the last reports before the outage, read again, cleared the stored
  verdicts.
- **Fix:** The checkpoint holds the gaps, and a verdict stands until a report that its judge had not heard.
- **Test:** `test_an_outage_is_marked_whenever_the_core_restarts` in `tests/site/test_reachability.py`.
