# With a table for each kind, one table retracted the other's live saw

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** A cut that was labelled `other` joined a saw's incident and was then revised. The table for `other` resolved the saw's EarthRanger event, in 3 runs of 3.
- **Cause.** An event's id comes from the incident alone, so both tables write one event. Each judged by its own kinds whether the incident stood.
- **Fix.** An incident stands while it has a sound that any table with the same address takes. This holds for TAK and webhooks too. An id for each table lost, since it would double the events that tools already have.
- **Test.** `test_a_table_does_not_retract_what_another_table_of_the_same_tool_takes` in `tests/connectors/test_only_a_new_sound_is_news.py`.
