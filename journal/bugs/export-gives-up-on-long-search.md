# `export` gave up on a search that took over 5 s

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: a node sends nothing until it has the first page.
- **Cause:** Every command had the same limit.
- **Fix:** `export` waits two minutes more for a node that has taken the request.
- **Test:** `test_an_export_waits_for_a_long_search` in `tests/cli/test_site_choice_and_files.py`.
