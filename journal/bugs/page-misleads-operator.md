# The operator was given wrong places and advice

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** A moved array kept its old place "within 14 m". Swapped or year-old test sounds were green. Dead arrays were "in use" and were sent the horn, and a stalled start was "Still learning". Ties that disagreed were blamed on rehanging.
- **Cause:** Each text went by one fact, and ignored another that the service had.
- **Fix:** The page, the command and GPX call a doubted array's place its last known one. Removing the place lost, since a crew starts its search there. The API still gives that place's ellipse, and in one replay the move went unnoticed for up to 43 s. Test sounds are checked against the arrays' places and the first report. Advice leaves out stopped arrays. The banner for ties gives both causes and their remedies, since an epoch does not record which it was.
- **Tests:** `tests/web/test_map_page_operator.py`
