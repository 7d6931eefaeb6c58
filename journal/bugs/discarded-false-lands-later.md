# A False that the ranger had discarded landed later, and hid a confirmed shot

- **Found by** an independent test of the clients (by a model).
- **How it showed.** Its first try waited in a paused node. Another ranger confirmed the shot, the page asked, and the ranger
  chose Discard. The node resumed and stored it.
- **Cause.** Only the page checked for a later verdict.
- **Fix.** Each try says when the ranger chose, and the node refuses a late one within the guarded write. It is a header,
  since nodes of 0.4.0 refuse an unknown field or parameter.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_discarded_verdict_whose_first_try_lands_late_overrules_nobody`.
