# A new shot at the spot of a retracted incident reached the tools up to two minutes late

- **Found by** an independent test of the core (by a model).
- **How it showed.** The tool showed the incident as retracted for 115 s after a real shot had joined it.
- **Cause.** A retraction began a wait for the next update, as any message does.
- **Fix.** After a retraction the waits begin anew, and the first is none.
- **Test.** `tests/connectors/test_nothing_is_dropped.py`:
  `test_a_new_shot_at_the_spot_of_a_retracted_incident_is_sent_at_once`.
