# Many dated ties that were worse than they claimed stalled the calibrator

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a moved site's ties](old-and-new-ties-averaged.md), and was in no release.
- **How it showed.** 60 arrays were each tied twice, three times worse than claimed. The ties took 30 s to apply, and rebooted arrays up to 49 s to return.
- **Cause.** Their noise passed for many eras, and each of those and each merger was fitted.
- **Fix.** The misfits are scaled by those of the best quarter of the pairs. The same run takes 2 s, and at most 10 s.
- **Test.** `test_dated_ties_that_are_all_worse_than_they_claim_are_seldom_fitted_apart` in `tests/calibrate/test_eras.py`.
