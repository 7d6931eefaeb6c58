# While a tool's queue was full, corrected ties reached none of its incidents

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** With 6,000 incidents waiting, a live shot's marker stayed 300 m out for four minutes.
- **Cause.** Corrections needed room, and the feed's backlog took it first. Incidents that were still to be opened also counted as corrections under way.
- **Fix.** The feed leaves a tenth of the queue to corrections. An incident whose opening is owed needs none.
- **Test.** `test_a_correction_passes_a_backlog_that_fills_the_queue` in `tests/connectors/test_only_a_new_sound_is_news.py`.
