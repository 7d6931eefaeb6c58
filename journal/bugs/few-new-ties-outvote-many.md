# Two or three new ties that shared a blunder outvoted eight right ones

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a moved site's ties](old-and-new-ties-averaged.md), and was in no release.
- **How it showed.** Arrays went back on the same trees, and two ties were taken again, both 40 m out. 96 to 100% of ellipses missed. Three ties with one wrong digit moved all history 1.1 km.
- **Cause.** Two or three ties were enough for a new era.
- **Fix.** It takes four that agree. Fewer are judged with the rest, and in those cases are set aside: none of 115 ellipses misses.
- **Second fix.** Four that shared a blunder still passed for a move. Now a later era is trusted alone only if its ties are marked `moved`. Until then every ellipse covers
  both eras' places, and the regions are `unconfirmed`. A move of 50 m then has ellipses of about 62 m, and of under 12 m once it is marked.
- **Tests.** `test_a_few_new_ties_that_share_a_blunder_do_not_outvote_the_rest` and `test_until_the_operator_says_why_new_ties_differ_the_ellipses_hold_whatever_the_cause`, in `tests/calibrate/test_eras.py`.
