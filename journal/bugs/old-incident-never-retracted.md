# An old incident was never retracted in the tools

- **Found by** an independent test of the alerts (by a model).
- **How it showed.** After 20,000 later incidents under one leader, a withdrawn one stayed.
- **Cause.** An incident that had dropped out of the outbox's memory was taken for one that the tool had never been sent.
- **Fix.** The outbox keeps the newest id that it has forgotten. The tool may have any incident up to that.
- **Test.** `tests/connectors/test_outbox.py`: `test_an_incident_of_an_earlier_term_is_still_retracted`.
