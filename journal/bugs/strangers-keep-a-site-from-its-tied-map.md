# Names that reported once kept a quiet site from ever having a map

- **Found by:** `bench.quiet_conditions`, condition `strangers`, seeds 3000 and 3002.
- **How it showed:** 300 garbled names came in a new site's first hours. None of its 50 shots of the next three days was located.
- **Cause:** A map from ties needs ties for half of the arrays, and every name that had ever reported counted as an array. The measures of how busy a site is were diluted in the same way.
- **Fix:** `Traffic.num_arrays` counts the names that have reported twice. The tied arrays show what share of real arrays have yet to do so, and the count is raised by that. All 50 shots are now located.
- **Test:** `tests/calibrate/test_tied_strangers.py`.
