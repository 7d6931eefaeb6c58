# Marks followed only an incident's first sound

- **Found by** an independent test of the clients (by a model).
- **How it showed.** With the first shot retracted and the second relabelled, a confirmed mark was in no list or export.
- **Cause.** The index has only each event's newest incident, so of the events that had left only the founder could be found.
- **Fix.** The incidents on show are also searched for events that once were in a marked one.
- **Test.** `tests/web/test_reads_agree.py`: `test_marks_follow_a_sound_that_was_not_the_incident_s_first`.
