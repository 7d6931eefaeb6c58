# The Python client could miss lines just after its feed had opened

- **Found by** CI, where `test_the_feed_goes_on_from_another_node_with_no_gap_or_repeat` failed once.
- **Cause.** A feed gives the regions first, and then its cursor. If the node failed between the two, the caller had heard from the
  feed, but the client resumed "from now" on the next node.
- **Fix.** The client yields nothing until it has a cursor.
- **Test.** `test_a_feed_that_is_cut_before_it_has_given_its_place_leaves_no_gap` in `tests/web/test_client.py`.
