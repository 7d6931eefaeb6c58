# A source that moved in small steps was shown where it had been

- **Found by** an independent test of the clients (by a model).
- **How it showed.** After twelve steps of 15 m the page was 72 m out, within 5.6 m, and the summary 151 m out.
- **Cause.** The summary was the mean of all events, and the page took the sharpest of any age.
- **Fix.** Both use only the events that agree with the latest. Opening a new incident at each step lost: one hunter would raise an alert every other
  shot.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_source_that_moves_on_in_small_steps_is_shown_where_it_was_last_heard`.
