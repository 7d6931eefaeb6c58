# A shot that was fired just before the page was reopened raised no banner

- **Found by** an independent test of the map (by a model).
- **How it showed.** The shot was listed, but nothing drew the ranger's eye to it.
- **Cause.** Only the closed tab knew how far it had followed the feed, so a new one took all of history as known.
- **Fix.** The browser keeps that cursor for the token's next tab, which treats the last hour's later shots as news.
- **Test.** `tests/web/test_map_page_poor_links.py`.
