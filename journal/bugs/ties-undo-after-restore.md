# An undo after a restore went a step too far

- **Found by** an independent test of the API (by a model).
- **How it showed.** `ties --restore 1` and then `ties --undo` removed every tie.
- **Cause.** The service took any restore of the set just before for an undo.
- **Fix.** The request can say `"undo": false`, and `--restore` does. Without it a program that undoes as documented works as
  before.
- **Test.** `tests/web/test_repeats_and_revocations.py`: `test_undo_takes_back_the_restoring_of_the_set_just_before`.
