# A withdrawal retracted a shot that five other arrays had reported

- **Found by:** An independent test of a record of clients' requests (by a model).
- **How it showed:** The line listed three of six reports. One of those was withdrawn, and the event with it.
- **Cause:** Only the listed reports were fitted again.
- **Fix:** `site/backfill/corrections.py` looks at the free reports round the event before it retracts it, and then owes its good
  reports to the backfill.
- **Test:** `test_an_event_that_loses_its_listed_reports_is_located_from_those_that_it_did_not_list` in
  `tests/site/test_past.py`.
