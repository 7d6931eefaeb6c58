# A restart soon after a site had moved laid its two eras on top of each other (fixed)

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a moved site's ties](old-and-new-ties-averaged.md), and was in no release.
- **How it showed.** All arrays were carried 50 m and tied again, and the node was restarted. Errors went from 2 m to 25 m, with ellipses of 70 m that held the truth.
- **Cause.** The published calibration has the eras apart. The first solve after a restart lays each array's placements on one spot again, and takes that for a bend of 28 m,
  which hides the eras. In the test they part again at a later solve, after 80 s. On a live node that took from 85 s to over 110 s; a quiet site was not measured.
- **Fix.** Each placement stores `era_shift_m`, by which its era's ties put it aside from the newest era's. A restart takes that out, and so resumes with the chart that it had.
  An epoch of release 0.5.0 lacks it, so the first start after the upgrade can still show this once.
- **Test.** `test_a_restart_soon_after_the_move_leaves_each_era_where_its_ties_put_it` in `tests/calibrate/test_eras.py`.
