# A place that was learned from withdrawn reports stayed

- **Found by** reading our own design.
- **How it showed.** A stolen token can invent an array, or move a real one, and withdrawing its reports left that place
  `calibrated` until other sounds contradicted it.
- **Cause.** A withdrawal restarts the calibrator from its last epoch, which holds what the reports had taught it.
- **Fix.** `cluster/roles/unlearning.py`. A placement that was made since the withdrawal's start, and most of whose reports since then are withdrawn, is withheld.
  The epoch ends its clock at the moment of the withdrawal and lists it under `withheld`, while the calibrator goes on with the whole map. The first sound that
  bears the place out, or a cancel, opens the clock again, and the backfill locates what was owed.
- **Option that lost.** Deleting such placements (3990a26) [lost right maps](cancelled-withdrawal-loses-map.md), and 75 of 339 old sounds even when they were put back.
  Ending a clock leaves the past as it was, so a withdrawal and its cancel have nothing to rebuild.
- **Measured** on one live node with 30 arrays, whose first 70 s were withdrawn. All became `suspect`, the 44 sounds from after that kept their lines, and all of the next five shots were
  located: the two that needed withheld arrays after 22 s, the others within 2 s. 24 arrays were back by then. Nine scripts of earlier bugs with withdrawals pass.
- **Cost.** That wait. A faint sound among withheld arrays stays owed until a plainer one has come. Each new withdrawal has the reports since its start read once,
  and so has each standing one when an upgrade ends. Until then nothing is withheld, since an earlier release would not open the clocks again.
- **Limits.** Sounds from before the withdrawal are still read by such a place, with the reports that count. A place that withdrawn reports only refined is not withheld,
  nor is one that a survey has borrowed.
- **Tests.** `tests/cluster/test_unlearning.py`. `test_a_map_that_rests_on_withdrawn_reports_is_given_up` was expected to fail.
