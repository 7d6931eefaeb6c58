# A restart soon after a site has moved lays its two eras on top of each other (open)

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a moved site's ties](old-and-new-ties-averaged.md), and was in no release.
- **How it showed.** All arrays were carried 50 m and tied again, and the node was restarted. Errors went from 2 m to 25 m, with ellipses of 70 m that held the truth.
- **Cause.** The published calibration has the eras apart. The first solve after a restart lays each array's placements on one spot again, and takes that for a bend of 28 m,
  which hides the eras. In the test they part again at a later solve, after 80 s. On a live node that took from 85 s to over 110 s; a quiet site was not measured.
- **Why it is open.** The stored calibration does not say which era a placement followed. No fix was tried. Without the eras, those ellipses missed.
- **Test.** `test_a_restart_soon_after_the_move_leaves_each_era_where_its_ties_put_it` in `tests/calibrate/test_eras.py` is expected to fail.
