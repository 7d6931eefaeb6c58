# Impossible altitudes in a survey doubled and lost shots

- **Found by:** An independent test of quiet forests (by a model).
- **How it showed:** On a site at 600 m, one tie in five had an `alt_m` of 0. Of 39 shots, 5 were doubled and 2 lost.
- **Cause:** Every altitude was believed, and sounds show heights too weakly to set one aside.
- **Fix:** `calibrate/tied/altitudes.py` passes over a 0 that lies beyond the site's other heights, and an altitude that is
  over 45° above or below most of its neighbours. If two groups differ as metres do from feet, it passes over all.
- **Figures:** Each world has 23 shots, all located and none missed, before and after.

  | Altitudes | Twins | Median ellipse |
  |---|---|---|
  | A fifth are 0 | 3 to 0 | 31 to 16 m |
  | Every other one in feet | 21 to 0 | 32 to 16 m |
  | One crew's in feet | 9 to 0 | 38 to 16 m |
  | True, in hills | 0 | 17 m |

- **Option that lost:** Dropping both ends of every steep step. It left a crew's inner ties in feet, and dropped a real cliff's.
- **Left:** The operator is not told which altitudes were passed over.
- **Test:** `tests/calibrate/test_tied_altitudes.py`.
