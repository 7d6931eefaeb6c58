# `--kind gunshot --kind chainsaw` left out the gunshots

- **Found by:** An independent test of the clients (by a model).
- **How it showed:** The export succeeded, with no gunshots in it.
- **Cause:** Click keeps the last value of an option that is given twice.
- **Fix:** `--kind` adds up, and every command refuses any other option that takes one value and is given twice.
- **Test:** `test_kinds_add_up` and the next, in `tests/cli/test_site_choice_and_files.py`.
