# Shots from a hillside were taken for an aircraft

- **Found by** an independent test in hand-made forests (by a model).
- **How it showed.** Arrays covered a valley's floor, and volleys came from 120 m up its sides. Of the shots with four arrays
  or more, 20 of 244 got no line, and 48 in a quiet forest. Release 0.4.0 lost 0 and 1. It came with the odds on an
  [unknown aircraft](r10-aircraft-on-the-ground.md).
- **Cause.** The prior on height was a Gaussian about a plane through the arrays, with the roughness of the ground where they
  stand. A hillside lay 7 sigmas above it. So the fit stayed low, took the elevations for outliers and had poor odds, while
  the same rays made a fine aircraft. Release 0.4.0 had the same prior, and on a 35° slope it lost 220 of 235 shots.
- **Fix.** The prior has heavy tails (`locate/fit/hills.py`; [the options](../hills.md)). A fit starts on the hill that all its
  rays point to, and neither thunder nor a rifle's cracks are preferred for its height alone. The rules for aircraft are
  unchanged. The script now loses 0 of 244, 250 and 220, and 0 in the quiet forest.
- **Steeper ground.** That fix stopped at 35°. There is now [no limit of slope](../hills.md#no-limit-of-slope).
- **Test.** `tests/locate/test_hills.py`: `test_every_shot_of_a_volley_from_the_side_of_a_valley_is_located`.
