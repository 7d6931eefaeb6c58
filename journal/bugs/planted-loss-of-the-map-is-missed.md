# The check missed a planted loss of the map, if only one epoch had a map

- **Found by:** The test suite, run beside heavy load.
- **How it showed:** `test_a_planted_breach_is_found[forget_the_map]` failed once.
- **Cause:** The calibrator was slow, so the record's look-ups saw only one epoch with a map. The rule read that epoch's answers from the emptiest on, so the planted one seemed to come before the map.
- **Fix:** Within an epoch the rule reads the fullest answer first. It finds all that it did, and also two answers of one epoch that differ so. It finds the breach in the record that failed.
- **Test:** The same.
