# A cancelled withdrawal made the next one retract good shots

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** 160 of 339 bangs had no event, though five good arrays heard each.
- **Cause:** Reports that count again are not put back on a line that is good without them, and the next withdrawal
  looked only at those listed.
- **Fix:** `site/backfill/corrections.py` looks at the free reports round the event before it retracts it, and then owes its good
  reports to the backfill.
- **Test:** `test_an_event_that_loses_its_listed_reports_is_located_from_those_that_it_did_not_list` in
  `tests/site/test_past.py`.
