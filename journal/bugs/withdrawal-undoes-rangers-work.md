# After a restart, a withdrawal made deleted EarthRanger events again and replaced rangers' titles

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** 7 of 7 shots that a withdrawal revised by under 1.5 m came back red, or lost their titles.
- **Cause.** Any line of the feed was news. Only the memory of what the tool was told held back a trifling one, and a restart loses that.
- **First fix.** A line is news only if it brings a located sound to an incident, or the incident may be unsent (untied, or given up). All else amends, and draws no TAK marker that is long stale. An amendment can overtake the line of a new sound; that used to make it news, which a busy withdrawal would have hit, and now the line is sent after it.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. A trifling revision is not sent after a restart, and a deleted event returns only with a sound that the tool was never told of.
- **Test.** `test_a_trifling_revision_is_not_sent_after_a_restart` and `test_a_deleted_event_stays_deleted_when_its_shot_is_retracted_and_revived` in `tests/connectors/test_only_a_new_sound_is_news.py`.
