# The operator's list lacked new arrays, and kept retired ones

- **Found by** an independent test of the map page (by a model).
- **How it showed.** In epoch 0 it said none, though no array was reporting. A retired array was still to have its battery checked.
- **Cause.** The list was the epoch's lines.
- **Fix.** `/v1/condition` names every silent array when all are quiet, and the absent ones. Arrays that have no line yet are counted.
- **Test.** `tests/web/test_map_page_truth.py`: `test_arrays_are_listed_before_the_first_epoch_and_when_none_reports`. And the next.
