# An undo of ties was refused as if its version did not exist

An independent test (by a model) got 400 for an acknowledged version, once in about 170 undos under faults. Nothing was lost.
Sets are read on a thread. A change that lands meanwhile moves the present set to its copy, and a read could look in each place at the wrong moment.
A read that fails while the version has changed is now repeated.

Test: `test_an_undo_that_another_change_overtakes_still_finds_its_set` in `tests/web/test_marks_ties_and_kinds.py`.
