# A False on a withdrawn incident hid the shot that revived it

- **Found by** an independent test of the clients and connectors (by a model).
- **How it showed.** A ranger tapped False on an incident that the page called Withdrawn, while his link was down. A real shot revived the incident,
  the mark landed, and every list was empty.
- **Cause.** The page had dropped the incident, so it sent no cursor, and the service took the cursor of the moment.
- **Fix.** The page keeps the cursor that it last showed, and always sends one.
- **Test.** `test_a_verdict_on_a_withdrawn_incident_does_not_cover_the_shot_that_revives_it` in `tests/web/test_map_page_truth.py`.
