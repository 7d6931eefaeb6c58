# A slow answer left an EarthRanger event active

- **Found by** an independent test of the alerts (by a model).
- **How it showed.** The update landed and timed out, so the state was never put back. And a ranger's `resolved`, set during
  the call, became `new`.
- **Cause.** The second PATCH was unconditional, and only that call knew that it was owed.
- **Fix.** The tool remembers it, and reads the state again first. A takeover between the two calls still left the event
  active, and EarthRanger has no field that is sure to be kept. So the note is now stored in the log before the first call, at the cost of one
  write. A former leader cannot store it, and so does not make that call.
- **Test.** `tests/connectors/test_tools_end_right.py`:
  `test_an_update_that_is_answered_late_leaves_the_state_as_it_should_be`. `tests/connectors/test_nothing_is_dropped.py`:
  `test_a_takeover_in_the_middle_of_an_update_leaves_the_event_new`.
