# A row cut its caution short, and a take-back read as Seen

- **Found by** an independent test of the map (by a model).
- **How it showed.** A phone showed only the start of "may be thunder". After Take back, an incident read "Seen by" a
  ranger who had not tapped Seen.
- **Cause.** Cautions came last in a row, and a take-back is stored as a `seen`.
- **Fix.** Cautions come first, and the incident says that its verdict was taken back.
- **Test.** `tests/web/test_map_page_poor_links.py`, on a phone over HTTPS.
