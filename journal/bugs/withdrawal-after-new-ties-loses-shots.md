# A withdrawal retracted sounds that new ties had moved

- **Found by** an independent test of the core (by a model).
- **How it showed.** Sounds from before the ties were retracted for good, though other arrays had reported them.
- **Cause.** A sound that shares no report with the event is matched by its place. The event's line was in the old frame, so
  nothing was near it.
- **Fix.** The line is first restated by the present epoch.
- **Test.** `tests/site/test_past.py`: `test_a_withdrawal_keeps_a_shot_that_ties_have_moved_since`.
