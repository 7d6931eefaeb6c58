# Edits of the ties took away more than was meant, or refused the right tie (fixed)

- **Found by** an independent test of the page (by a model).
- **How it showed.** An upload, or an undo, removed a tie that another operator had just added. Removing one of two like rows removed both. After ties had been entered
  with latitude and longitude swapped, the right one was refused as swapped.
- **Cause.** Every edit sent the whole set as a file, and an undo brought back a whole earlier set.
- **Fix.** Edits [name what they change](../sets-of-ties.md). In the calibration the map's shape decides which ties are swapped, and no longer a vote (`georeference/swaps.py`).
- **Tests.** `tests/web/test_crews.py`, and `test_swapped_ties_do_not_outvote_the_right_ones` in `tests/calibrate/test_eras.py`.
