# After a restart, a tool for gunshots alone was sent a retraction of a live saw

- **Found by** An independent test of the clients and connectors (by a model). A regression of 89f1edf.
- **How it showed.** With one table for each kind on one EarthRanger, the gunshot table resolved the saw's event. It took a saw first labelled a gunshot and one restart, or a busy tool and two restarts.
- **Cause.** After a takeover every tool owes each engine's incident until the archive says that it never had news of it. The archive counted an event's revisions in other incidents as such news. And the place did not store which debts were still to be asked about.
- **Fix.** Only an event's lines in the incident itself count. The place stores `other_kind`, a bit for each debt. Earlier releases ignore that bit.
- **Test.** `test_a_shot_revised_into_an_engine_s_incident_does_not_announce_that` and `test_a_successor_does_not_announce_an_engine_of_another_kind` in `tests/connectors/test_only_a_new_sound_is_news.py`.
