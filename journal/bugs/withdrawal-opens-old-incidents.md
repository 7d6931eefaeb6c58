# A withdrawal opened incidents from before a tool was added

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** 8 of 9 old shots were created in EarthRanger, drawn in TAK and posted to a webhook.
- **Cause.** Corrections stopped at `first_cursor`, but lines of the feed did not.
- **Fix.** For an incident that began by then, the archive is asked whether it has had a new sound since (`find_unannounced`). If not, nothing is sent, even when a cancel revives it. `joined_cursor` lost, since it falls when the new sound is retracted, and the tool must hear of that. A stored list of such incidents lost, since it has no bound and an earlier release drops it.
- **Test.** `test_what_is_older_than_a_tool_is_sent_only_with_a_new_sound` in `tests/connectors/test_only_a_new_sound_is_news.py`.
