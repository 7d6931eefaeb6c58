# `export` could replace a good file with part of one

- **Found by:** A reading of the code (by a model).
- **How it showed:** A full disk would cut the file short.
- **Cause:** It was written in place.
- **Fix:** It is written beside the old one, synced and renamed.
- **Test:** `test_an_export_that_does_not_fit_leaves_the_last_one` in `tests/cli/test_site_choice_and_files.py`.
