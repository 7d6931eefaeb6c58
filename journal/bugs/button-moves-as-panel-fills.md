# A quick tap missed a button of the operator's panel

- **Seen.** A browser test's tap on **Made here, just now** sometimes missed, just after the page had opened. The test was made to wait, which hid the fault.
- **Cause.** The forms showed at once, and the lists above them pushed them down when the first answers came.
- **Fix.** Until it has filled, the panel shows only that it is loading. A list that grows later can still move what is below it, if both are in view.
- **Test.** `test_no_button_moves_as_the_panel_fills` in `tests/web/test_crews.py`. The other tests there no longer wait.
