# The page did not say that the site had no majority

- **Found by** an independent test of the map page (by a model).
- **How it showed.** It said only that the feed was lost.
- **Cause.** The cause was shown only to an operator who had once had a status.
- **Fix.** The banner gives it after any 503.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_page_that_opens_with_no_majority_says_so`.
