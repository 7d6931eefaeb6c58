# Ties that shared an offset were confirmed

- **Found by** an independent test of the quiet forest (by a model).
- **How it showed.** 21 adjoining ties of 56 were 98 m out, as on another datum. 25 of 39 ellipses missed, at about 20 m.
- **Cause.** The fit bent the map smoothly between the two groups, so no single tie looked wrong.
- **Fix.** `tied/seams.py` tests every straight line across the joint fit for an offset between its sides. `tied/strain.py` finds it once ties have been set aside,
  and notices ties that are all looser than they claim. Nothing shows which side is right, so ellipses cover the offset on both, and regions are `unconfirmed`.
- **Result.** After 30 shots, none of 72 missed at 98 m, with ellipses of 168 m. At 35 m, 10 of 72 missed, all in one world of three. Without the seam test, 46 of 48 missed in two others.
- **What lost.** Strain alone was late at 98 m, and blind at 35 m. One blunder could give a right map 90 nats, and clipping the pulls made that 194. Integrating out the three worst ties left 1.
- **Open.** The first few shots miss, before the seam shows.
- **Test.** `tests/calibrate/test_strained_ties.py`.
