# A survey was discarded once its first few arrays had calibrated themselves

- **Found by:** An independent test of places and ties (by a model).
- **How it showed:** 28 of 40 arrays, switched on later, were never placed, and none of 20 shots was located.
- **Cause:** The map from sounds took over for good when it had nine in ten of the arrays that had reported so far.
- **Fix:** The survey is never discarded. Its map comes back, under a new name, when sounds have never placed over a
  tenth of its arrays. Arrays whose ties sounds have refuted count as placed, and come back as suspects. Counting every
  tie before a takeover was the other option: spare ties would then hold it off for ever.
- **Test:** `test_a_survey_comes_back_for_arrays_that_are_switched_on_later` in `tests/calibrate/test_survey_map.py`.
