# A page hid as false the shot that its ranger had confirmed

- **Found by** an independent test of the clients (by a model).
- **How it showed.** Another's earlier False arrived after the page's own Confirmed, and stood.
- **Cause.** Marks were kept in the order that the page learned of them.
- **Fix.** They are kept by time, and the service's own order is then fetched.
- **Test.** `tests/web/test_map_page_truth.py`: `test_an_earlier_mark_that_the_page_hears_of_late_does_not_override_its_own`.
