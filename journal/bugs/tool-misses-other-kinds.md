# After a takeover, a tool missed a saw's sounds of another kind

- **Found by** An independent test of the core (by a model).
- **How it showed.** Once, a webhook ended with 3 of an incident's 4 events, 305 m away. The test shows a cause that fits; that run was not repeated.
- **Cause.** Such a line counted only if the leader remembered telling the tool of its incident.
- **Fix.** An engine's line for an incident from before the takeover makes a debt, and the archive says whether the incident ever had a sound of the tool's kinds.
- **Test.** `test_a_saw_s_sounds_of_another_kind_reach_a_tool_after_a_restart` in `tests/connectors/test_only_a_new_sound_is_news.py`.
