# After a restart, a withdrawal made deleted EarthRanger events again and replaced rangers' titles

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** 7 of 7 shots that a withdrawal revised by under 1.5 m came back red, or lost their titles.
- **Cause.** Any line of the feed was news. Only the memory of what the tool was told held back a trifling one, and a restart loses that.
- **Fix.** A line is news only if it brings a located sound to an incident, or the incident may be unsent (untied, or given up). All else amends, and draws no TAK marker that is long stale. An amendment can overtake the line of a new sound; that used to make it news, which a busy withdrawal would have hit, and now the line is sent after it. **Left:** after a restart a trifling revision still goes out, as an amendment. A deleted event comes back if its shot is retracted and revived, since that cannot be told from one that the tool never had. Where an untied frame's span of unsent incidents covers one that was published untied, a revision of it is news.
- **Reasoned again, and not built.** Each cure for what is left trades a needless write for a missed one. A revived shot that only amends would be lost where rangers tidy away retracted events. A repeated retraction that spares active events would leave a ghost whose creation landed late and was taken up. Telling a ranger's location from soundfix's needs a record of each event's last write, which a `Place` has no room for, and so does an exact list of unsent incidents.
- **Test.** `test_a_revision_after_a_restart_undoes_no_deletion_and_no_title`, `test_a_revision_brings_back_no_marker_that_went_stale_long_ago` and, for what must still arrive, `test_a_revision_opens_a_shot_that_a_tool_never_had` in `tests/connectors/test_only_a_new_sound_is_news.py`.
