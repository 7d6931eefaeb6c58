# After a kind was added to a table, new ties sent that kind's history

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** A webhook and TAK each got 3 of 3 shots from before `gunshot` was added. Now none.
- **Cause.** Corrections went by today's kinds, from when the table was added.
- **First fix.** The place records since when each kind is taken, and the archive is asked kind by kind whether an incident was ever news. A kind that comes from another table of the same address keeps that table's start, or its incidents would lose their corrections.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. Only incidents with a record are corrected, so a kind or a table that is put back sends no history.
- **Test.** `test_what_is_put_back_after_days_is_sent_no_history_but_has_its_ghosts_retracted` in `tests/connectors/test_tables_of_one_tool.py`.
