# On a site upgraded from 0.4.0 before its first ties, TAK missed incidents over a day old

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** Upgraded and tied after two days, TAK lacked 95 of 125 incidents, with nothing owed. EarthRanger had all.
- **Cause.** TAK's sweep went back only as far as its map may still show. 0.4.0's `Place` has no `blank` or `shown`, so that span was empty.
- **Fix.** The sweep also covers whatever the tool may never have been sent: all since it was added, once after an upgrade, and then the spans of `Unsent`. An old incident that is still untied is noted, and nothing is sent. The first sweep reads the whole history once, as EarthRanger's does.
- **Test.** `test_what_was_never_sent_for_want_of_ties_is_opened_once` in `tests/connectors/test_earlier_releases.py`.
