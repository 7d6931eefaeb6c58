# Right arrays were set aside with a slipped run, and a corrected file did not bring them back

- **Found by** an independent test of [matching](../matching-arrays-with-ties.md) (by a model). It came with matching, and was never released.
- **How it showed.** After a swap of 24 arrays of 36, seven right ones were set aside. After a slip of half the rows, with shots only at the far end, all 18 of the other half were.
  They stayed so when the operator sent the right file. In one world of the same kind, a right array was even moved 359 m, to the next row's tie.
- **Cause.** Where no burst has shown a run's end, its prior goes on down the file. And a tie that a new file leaves as it was keeps its verdict.
- **Fix.** If over three quarters of the arrays at other ties have rebooted, a crew has moved them, and those that have not rebooted are left alone.
  When new ties confirm most of the exchanges within 2.5 km of an array that is set aside, it is put back at its tie, unless another stands there.
- **Open.** After a slip of names, right arrays beyond the run are still set aside until a burst is heard among them, or the file is corrected. Their first shot is `delayed`.
  Until then the reports are the same as if the whole file had slipped. A file that is replaced while no calibrator runs brings none back.
- **Tests.** In `tests/calibrate/test_tie_matching.py`, those with `beyond` and `no_crew` in their names. Two are expected failures.
