# A step back in a quiet forest left shots with wrong times

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** All clocks stepped back 60 s, and a shot came every 150 s. After an hour, up to all 24 shots stood 60 s
  early.
- **Cause.** Each array's run was accepted as a slow radio's once it spanned 60 s, before enough arrays had one. And a
  corrected time was taken only from a fix with as many reports as the event had.
- **Fix.** A run that is too late to use is never accepted for its length alone, and an array that was silent while the whole
  site stepped follows it. What an ended clock misread is solved again. The rest is in
  [steps-in-a-quiet-forest](steps-in-a-quiet-forest.md).
- **Test.** `tests/calibrate/test_clock_runs.py`: `test_clocks_that_step_back_in_a_quiet_forest_are_mended_from_the_step`.
