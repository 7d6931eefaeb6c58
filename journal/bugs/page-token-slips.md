# A pasted token lost the feed, and an old link wiped a good token

- **Found by** an independent test of the map page (by a model).
- **How it showed.** Curly quotes made every call throw. A revoked token in a link replaced the stored one.
- **Cause.** Tokens were stored unseen.
- **Fix.** Quotes and unseen characters are dropped, and a token replaces another only once the node accepts it.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_pasted_token_may_have_quotes_and_an_old_link_wipes_no_good_token`.
