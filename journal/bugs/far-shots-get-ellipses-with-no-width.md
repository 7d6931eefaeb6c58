# Far shots got ellipses with no width, and up to 340,000 km long

- **Found by:** An independent test of far shots on new sites (by a model).
- **How it showed:** Seven lines on 4 of 20 sites had a `semi_minor_m` of 0, and a `confidence` of 0.98 or more.
- **Cause:** `locate/fit/sloping.py` subtracts what the fit has taken up from what the reports say of a slope in the radio's lag. For a far source the two are nearly equal.
  A batch describes a track that late reports have joined since its last fit, so the two came from different points, and their difference could be negative. Only its diagonal was clamped.
- **Fix:** A batch fits such a track again before it describes it, and the whole matrix is kept from being negative.
  Whatever solver a fix is from, the feed now makes an ellipse with no width round and at least as wide as earshot. A fix whose semi-major is over 10 km, or is not a number, gives a `delayed` line with an incident.
- **Tests:** The last test of `tests/site/test_far_shots.py`, and the two tests of such ellipses in `tests/site/test_arbiter.py`.
