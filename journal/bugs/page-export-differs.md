# Exports differed from what the page was set to

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** On a slow link an export had the earlier span. With only Other ticked it had saws. The file of arrays to visit was empty while the panel listed 140.
- **Cause:** Export read the span last loaded. `except_kind` was applied to events, and a saw has mislabelled ones. The file went by the arrays' states, and the panel by `/v1/condition`.
- **Fix:** Export reads the controls. `except_kind` also applies to incidents, in summaries too. `/v1/arrays` takes `to_visit`.
- **Tests:** `tests/web/test_map_page_keeping.py` and `tests/web/test_map_page_operator.py`
