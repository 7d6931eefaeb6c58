# On a site upgraded from 0.4.0 before its first ties, TAK misses incidents over a day old (open)

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** Upgraded and tied after two days, TAK lacked 95 of 125 incidents, with nothing owed. EarthRanger had all.
- **Cause, by reading.** 0.4.0's `Place` has no `blank` or `shown`, so `Outbox.sweep_span` gives TAK an empty span.
- **Tried.** Nothing yet.
- **Test.** `test_tak_is_owed_what_an_untied_site_of_0_4_0_never_sent_it` in `tests/connectors/test_only_a_new_sound_is_news.py` is expected to fail.
