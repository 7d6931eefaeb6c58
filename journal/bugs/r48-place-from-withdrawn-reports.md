# A place that was learned from withdrawn reports stayed

- **Found by** reading our own design, and known before.
- **How it showed.** A stolen token could invent an array, or move a real one, and withdrawing its reports left that place `calibrated`.
  With every report of a site withdrawn, all 25 places stayed.
- **Cause.** A withdrawal restarted the calibrator from its last epoch, which holds what the reports had taught it.
- **Fix.** `cluster/roles/unlearning.py`. Before the calibrator starts, a placement is dropped if the epoch from before the withdrawal's start lacks it,
  and most of its array's reports from there are withdrawn. The array is `unlinked`, and is sought by the reports that count. The epoch lists the
  withdrawals that have been heeded, so a place that is learned again outlasts the next restart.
- **Options that lost.** Going back to the epoch from before the withdrawal would throw away every other array's clocks and moves. Ending the placement
  would keep it for backlogs and ties, though it may never have been right. With no record in the epoch, a token whose reports go on coming would have
  its arrays dropped at every restart.
- **Cost.** Each withdrawal reads the reports since its start once more, if any placement is that young. A right place that is so young is lost too if
  withdrawn reports outnumber its array's others, until about 20 more have come. After an older release has been the calibrator, withdrawals are heeded again.
- **Left.** An older place keeps any slight pull that withdrawn reports gave it in a solve, until later solves outweigh that.
- **Tests.** `tests/cluster/test_unlearning.py`. On a live node, 30 arrays were `unlinked` within 30 s of the withdrawal.
