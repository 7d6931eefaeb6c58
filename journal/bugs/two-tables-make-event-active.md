# Two tables with one `url` left an EarthRanger event active

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** With a table for `chainsaw` and one for `other`, 4 of 27 saws' events stayed `active` with no ranger and no fault. Now 0 of 27.
- **Cause.** An edit makes a new event active, and a second call puts it back. One table looked between the other's two calls, took `active` for a ranger's, and edited after the put-back.
- **Fix.** Tables of one address share a `Memo`, which gives one of them an incident at a time. A lock alone is not enough: after an edit whose answer is lost, the other table must find the note too. So the notes moved from each table's place to one value for the address.
- **Cost.** A table may wait for another's calls about the same incident.
- **Test.** `test_two_tables_that_edit_one_event_leave_it_new` in `tests/connectors/test_tables_of_one_tool.py`.
