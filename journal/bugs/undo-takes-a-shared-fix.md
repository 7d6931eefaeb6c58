# Undo took away another operator's fix

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** Two operators uploaded one fix, and the first one's Undo removed it. If the second had improved it, the page said "Undone" though nothing changed.
- **Cause:** An upload that changed nothing left no trace, and the page described what it had asked for.
- **Fix:** Rows that are entered again are recorded under `ties-again/`, with no new version, and another author's undo leaves them. The page describes the answer.
- **Tokens with one label:** An independent test of the operator's tools (by a model) issued two tokens with no label, and one crew's undo removed the other's ties. A set now records its token's id too, and the label decides only for sets of earlier releases. An independent test of that (by a model) renewed a token, whose undo then skipped the last change and took back an older one. The label now counts only until another token's change with that label. The test is `test_undo_leaves_the_ties_of_another_token_with_the_same_label`.
- **Tests:** `tests/web/test_map_page_operator.py`
