# A surveyed site kept a clock row for every boot

- **Found by:** A reading of the code (by a model).
- **How it showed:** Nightly reboots made each epoch grow without limit.
- **Cause:** Boots were never forgotten.
- **Fix:** One that was last heard over 30 days ago is, unless it is its array's newest.
- **Test:** `test_boots_of_long_ago_are_forgotten` in `tests/calibrate/test_survey_map.py`.
