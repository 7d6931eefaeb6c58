# Withdrawing one array retracted a saw that seven others heard

- **Found by:** An independent test of the HTTP interface (by a model).
- **How it showed:** Up to 94 of its 95 events were retracted.
- **Cause:** A refit searched for a new run in one event's few seconds of reports, which seldom suffice to find one.
- **Fix:** `locate/sustained/again.py` fits the remaining reports as the run that they are known to be. It cannot know that
  the run had stayed put, so a still saw's semi-major goes from about 28 m to 60 m.
- **Test:** `test_a_withdrawal_leaves_a_saw_that_others_heard_as_it_was` in `tests/site/test_past.py`.
