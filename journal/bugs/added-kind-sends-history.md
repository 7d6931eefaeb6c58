# After a kind was added to a table, new ties sent that kind's history

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** A webhook and TAK each got 3 of 3 shots from before `gunshot` was added. Now none.
- **Cause.** Corrections went by today's kinds, from when the table was added.
- **Fix.** The place records since when each kind is taken, and the archive is asked kind by kind whether an incident was ever news. A kind that comes from another table of the same address keeps that table's start, or its incidents would lose their corrections. **Left, since a needless update beats a missed one:** a kind that is taken out and put back, or added in the upgrade's own restart, counts from the earlier start.
- **Cost.** One more read for each start and round of eight older incidents.
- **Test.** `test_an_added_kind_is_corrected_only_from_when_it_was_added` in `tests/connectors/test_tables_of_one_tool.py`.
