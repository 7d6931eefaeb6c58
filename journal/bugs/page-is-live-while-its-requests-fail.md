# With a section chosen, the page said Live over positions that new ties had moved

- **Found by** an independent test of the map (by a model).
- **How it showed.** The row, Copy and Go kept a place that was 206 m out.
- **Cause.** `/v1/restated` refused the parameter `section`, which the manual gives it. The page tried again in silence,
  since only the feed decided whether it was live.
- **Fix.** The call takes `section`. `upkeep.js` watches each task that keeps the page current. While one has failed or
  is overdue, the page says Not live, and names what may have changed.
- **Test.** `tests/web/test_map_page_poor_links.py`, on a phone over HTTPS.
