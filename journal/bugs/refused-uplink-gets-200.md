# An uplink whose reports were refused was answered 200

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** Past a token's `max_unplaced`, seven of ten uplinks got 200 and were not stored.
- **Cause:** The queue kept only the number of reports stored, and dropped the cause.
- **Fix:** A held uplink carries its refusal, and the webhook answers 400 with it.
- **Test:** `test_an_uplink_whose_reports_are_refused_is_answered_with_the_cause` in `tests/connectors/test_uplinks.py`.
