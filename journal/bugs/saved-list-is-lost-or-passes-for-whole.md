# With no network, a change of filters erased the saved list

- **Found by** an independent test of the map (by a model).
- **How it showed.** A reload then showed 0 incidents. A new tab showed another tab's filtered list as if it were whole.
- **Cause.** The page saved what was on show, which is nothing while a new choice waits for the site, and did not save
  the filters with it.
- **Fix.** It saves the list that it last loaded, with its filters, and names those whenever they differ from the ones
  on show.
- **Test.** `tests/web/test_map_page_poor_links.py`, on a phone over HTTPS.
