# An update changed an EarthRanger event's state

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** An untouched event became active, and one that a ranger had reopened became new and red.
- **Cause.** EarthRanger makes a new event active when it is edited, and the end of a retraction reset state and priority
  without looking.
- **Fix.** The state is set back after an edit, only an event that is still resolved is reopened, and an event that is
  already right is not written. The rule is from EarthRanger's source as a model read it; no live server was tried.
- **Test.** `tests/connectors/test_tools_end_right.py`:
  `test_an_update_leaves_the_state_and_priority_as_the_rangers_have_them`.
