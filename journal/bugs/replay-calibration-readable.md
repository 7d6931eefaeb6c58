# Anyone on the machine could read a replay's calibration

- **Found by:** A reading of the code (by a model).
- **How it showed:** The files had the usual mode, though they show where the arrays are.
- **Cause:** Only `export` made such files private.
- **Fix:** All of a replay's files but the regions are made for their owner only.
- **Test:** `test_what_a_replay_shows_of_the_arrays_is_private` in `tests/cli/test_site_choice_and_files.py`.
