# A webhook kept the position of ties that were undone

- **Found by** an independent test of the alerts (by a model).
- **How it showed.** It took an opening under wrong ties and answered too late. The retry, after the undo, had the same id
  and was dropped.
- **Cause.** A doubtful opening was followed by an update only if it differed from the incident's first line, and not from an
  earlier try.
- **Fix.** The stored place says up to which incident that may be so.
- **Test.** `tests/connectors/test_outbox.py`:
  `test_an_opening_that_was_tried_under_ties_that_are_undone_is_followed_by_an_update`.
