# After a history was given back, an undo removed another token's tie

- **Found by:** An independent test of suspected faults (by a model).
- **How it showed:** Two admins' tokens had one label. One's tie came back from a replaced history, and the other's undo
  removed it.
- **Cause:** The change was made again with its label only, and as the newest of all.
- **Fix:** It keeps its token and the time at which it was first made, and an undo chooses by that time. An undo that is
  given back still counts as an undo.
- **Test:** `test_the_result_is_that_of_a_site_which_had_both_histories_from_the_start` in
  `tests/cluster/test_giving_back.py`.
