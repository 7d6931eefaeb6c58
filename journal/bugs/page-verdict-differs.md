# The page's verdict differed from the service's

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** A confirmed saw gained a sound, another ranger tapped Seen, and the page said Seen while exports said confirmed. A verdict that was taken back was listed as "seen".
- **Cause:** The page copied the rule for `mark`, and not the one for `verdict`. Both the page and the check for unseen verdicts also ignored marks that an incident had taken over.
- **Fix:** `verdicts.js` has the whole rule, and a test compares it with the service on 5,000 random histories. Showing only the service's word would have been wrong between polls and with no network. Lists, exports and evidence say which verdict was taken back.
- **Tests:** `tests/web/test_map_page_verdicts.py`
