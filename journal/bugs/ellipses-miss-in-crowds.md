# Ellipses missed where sounds crowd, and the average hid it

- **Found by** an outside simulator: 16% missed at 11 times the peak's density, and 1.5% in all. Our generators show up to 9.6%.
- **Cause.** The chance that a report is another sound's was understated about tenfold, and a wide crowd was not noticed as one.
- **Fix.** [The worst area](../worst-area.md). That 9.6% is now 2.7%, with a recall there of 93% against 88%. Ellipses there can be three times as long: see [the results](../figures-of-components.md#crowds).
- **Test.** `test_ellipses_hold_in_every_area_of_a_site_with_a_wide_crowd` in `tests/locate/test_crowds.py`, and `tests/simulator/test_areas.py`.
