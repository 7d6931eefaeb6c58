# A leader that woke from a pause changed an EarthRanger event's state

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** Paused for 6 s while it waited for the look that follows its edit, it woke and set `new` on an event that a ranger had resolved, 3 times of 3. Now 0 of 3.
- **Cause.** It acted on an answer of any age, without knowing whether it still led. Repeats leave the state alone, so none mended it.
- **First fix.** Each edit first confirms the lead through the log. A node that is paused but not replaced has the same fault, so a look that took over 1 s longer than the last is made once more. A fixed limit would double the looks at a slow server. Creating an event waits for neither.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. A state that a ranger sets between a look and an edit is found in the event's history, and put back.
- **Test.** `test_a_state_that_is_set_between_a_look_and_an_edit_is_put_back` in `tests/connectors/test_rangers_work_stands.py`. `test_a_leader_that_has_been_replaced_unawares_puts_no_state_back` in `tests/connectors/test_tables_of_one_tool.py`.
