# A place that was learned from withdrawn reports stays

- **Found by** reading our own design.
- **How it showed.** A stolen token can invent an array, or move a real one, and withdrawing its reports leaves that place
  `calibrated` until other sounds contradict it.
- **Cause.** A withdrawal restarts the calibrator from its last epoch, which holds what the reports had taught it.
- **Fix.** None. An attempt (3990a26) dropped each placement that was made since the withdrawal's start and rested mostly on
  withdrawn reports. It [lost right maps](cancelled-withdrawal-loses-map.md), and was undone. A better one would withhold
  such places and not delete them, so that a cancel has nothing to rebuild.
- **Test.** `tests/cluster/test_unlearning.py`: `test_a_map_that_rests_on_withdrawn_reports_is_given_up`, expected to fail.
