# A shot with no position dropped off the page's list, and showed no marks

- **Found by** an independent test of the map (by a model).
- **How it showed.** After 200 sounds of saws and a reload it was gone. False did not hide it, and Copy said Copied over
  an earlier shot's coordinates.
- **Cause.** The page kept such shots apart from incidents, as bare lines from the newest 200 events.
- **Fix.** They are incidents in the page's store, with no position, and Copy is off for them. Their `joined_cursor` now
  counts their delayed events, or False would have hidden every later shot there.
- **Test.** `tests/web/test_map_page_poor_links.py`, on a phone over HTTPS.
