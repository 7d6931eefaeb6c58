# A shot whose time was corrected kept the wrong one in rangers' tools

- **Found by** a reading of the code in an independent test of the connectors (by a model).
- **How it showed.** An event that a wrong clock had dated was revised, and no alert followed.
- **Cause.** Only a change of place, size, kind or count was news.
- **Fix.** So is a change of over 2 s in its first time.
- **Test.** `tests/connectors/test_nothing_is_dropped.py`: `test_a_shot_whose_time_is_corrected_is_sent_again`.
