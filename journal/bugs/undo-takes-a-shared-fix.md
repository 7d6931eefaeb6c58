# Undo took away another operator's fix

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** Two operators uploaded one fix, and the first one's Undo removed it. If the second had improved it, the page said "Undone" though nothing changed.
- **Cause:** An upload that changed nothing left no trace, and the page described what it had asked for.
- **Fix:** Rows that are entered again are recorded under `ties-again/`, with no new version, and another author's undo leaves them. The page describes the answer. Operators who share a label still cannot be told apart.
- **Tests:** `tests/web/test_map_page_operator.py`
