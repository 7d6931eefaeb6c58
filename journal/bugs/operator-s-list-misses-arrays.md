# The operator's view left out arrays that it should have shown

- **Found by** an independent test of the operator's view (by a model).
- **How it showed.** It said 28/28 with 21 tied arrays never heard. Among numbered arrays, tapping "7" opened no card. A
  reload on an incident also lost the place in the list.
- **Cause.** The figures counted only arrays that had reported. A card was sought in the first 1,000 names that
  contained its own. The list's place was read before the list was drawn.
- **Fix.** A figure and a problem count the tied arrays that have never reported.
  A card's search begins just before its name. The
  saved place is used until the list is drawn.
- **Test.** `tests/web/test_map_page_crew_links.py` and `tests/web/test_problems_of_a_new_site.py`.
