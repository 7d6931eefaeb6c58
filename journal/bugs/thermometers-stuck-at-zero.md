# An untied map believed dead thermometers

- **Found by:** An independent test of faults in the field (by a model).
- **How it showed:** With six in ten arrays sending 0 °C, 37 to 93% of ellipses missed. Now 0.3 to 0.5% do.
- **Cause:** The median was trusted, however many thermometers disagreed with it.
- **Fix:** A reading of exactly 0 is no reading. The scale's error also covers the thermometers that disagree, if they
  are a quarter of all, or if most of the rest read exactly alike. If all are stuck at another value, nothing shows it
  but ties.
- **Test:** `test_readings_of_exactly_zero_are_no_readings` and the two after it in `tests/calibrate/test_scale.py`.
