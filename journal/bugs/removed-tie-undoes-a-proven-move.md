# Removing a tie took back a real move

- **Found by:** An independent test of the fix for [removed ties](removed-ties-stay-in-force.md) (by a model). No release had it.
- **How it showed:** Five of 16 arrays were moved 175 m and tied again, and shots bore out both places. `ties --replace` with a right survey then moved the six earlier shots by 60 to 176 m.
  `ties --undo` put the five back as `calibrated`, and four shots were over 130 m out with ellipses under 30 m.
- **Cause:** `take_back_move` ended every placement at a removed tie, whatever sounds said of it.
- **Fix:** `withdrawn.unproven` spares a placement that two sounds fitted together with three arrays of known place, if its reports tell it from the remaining tie by three sigmas.
  Without that last condition, up to two arrays of a block that was tied 100 m out stayed there. Where few arrays are concerned, a placement that is older than the kept sounds is spared too.
- **Left:** If the whole site was moved, no array can witness that, so removing the old ties moves the earlier shots, [unless the new ones say `moved`](removed-ties-move-a-moved-site-s-past.md). A place that fitted under two kept sounds is taken back too.
- **Test:** `tests/calibrate/estimator/test_changed_ties.py`.
