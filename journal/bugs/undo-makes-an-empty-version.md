# An undo of ties that a later set had replaced made an empty version

- **Found by** an independent check of the promises (by a model).
- **How it showed.** One crew adds a tie, another replaces the whole set, and the first undoes its change. The answer said `changed`, with a new version that
  added and removed nothing. The docs promise that a request which would change nothing makes no version.
- **Cause.** The version was made only to record that the change was undone, so that the next undo would go further back.
- **Fix.** A change whose undoing would alter nothing no longer stands. `to_undo` passes over it, so no record is needed.
- **Test.** `test_an_undo_of_what_a_later_set_has_replaced_makes_no_version` in `tests/web/test_crews.py`.
