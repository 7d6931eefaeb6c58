# Narrowing a table's `kinds` retracted a real saw

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** A table lost `chainsaw` while a saw was owed an update. After the restart EarthRanger's event was resolved as retracted.
- **Cause.** The debt arose under the old kinds. Under the new ones the incident had no sound, which looked like a shot that proved to be something else.
- **Fix.** For an incident from before its term, a leader asks the archive whether it ever had a sound of the present kinds, and otherwise leaves it alone. That costs one more read for each round of eight inherited debts. Storing the kinds lost, since 0.4.0's places have none.
- **Test.** `test_a_kind_that_a_tool_no_longer_takes_is_not_retracted_there` in `tests/connectors/test_only_a_new_sound_is_news.py`.
