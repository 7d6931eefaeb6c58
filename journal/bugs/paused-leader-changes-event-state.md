# A leader that woke from a pause changed an EarthRanger event's state

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** Paused for 6 s while it waited for the look that follows its edit, it woke and set `new` on an event that a ranger had resolved, 3 times of 3. Now 0 of 3.
- **Cause.** It acted on an answer of any age, without knowing whether it still led. Repeats leave the state alone, so none mended it.
- **Fix.** Each edit first confirms the lead through the log. A node that is paused but not replaced has the same fault, so a look that took over 1 s longer than the last is made once more. A fixed limit would double the looks at a slow server. Creating an event waits for neither. **Left:** a ranger's change between the last look and the edit's landing, as with a pause within the send. The edit cannot be made conditional on the state, and afterwards its result looks like a ranger's own reopening.
- **Cost.** One barrier for each edit.
- **Test.** `test_a_leader_that_has_been_replaced_unawares_puts_no_state_back` and `test_an_answer_that_was_held_up_does_not_undo_what_a_ranger_did_meanwhile` in `tests/connectors/test_tables_of_one_tool.py`. `test_a_state_that_is_put_back_late_does_not_reopen_an_event` there is expected to fail.
