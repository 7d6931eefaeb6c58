# A `delayed` line stood for ever while any array was late

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** With four arrays behind a slow relay, 5 of 50 were neither located nor retracted after 16 minutes.
- **Cause:** Retraction waited for a moment at which nothing at all was owed.
- **Fix:** It waits only for the reports that had come in when its minute was over (`site/feed/unsettled.py`).
- **Test:** `test_a_delayed_line_is_settled_soon_after_its_outage` in `tests/site/test_owed.py`.
