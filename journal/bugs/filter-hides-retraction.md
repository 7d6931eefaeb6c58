# A filtered feed missed the retraction of a line that it was sent

- **Found by** an independent test of the API (by a model).
- **How it showed.** A client got a `delayed` line from a restarted node, resumed on another, and never heard of its end.
- **Cause.** Such a line was judged by the boxes that the node remembered for its region.
- **Fix.** The line carries its region's box. One of an earlier release, with none, matches every box on every node. Reading the box from the line's
  epoch lost: the live feed cannot wait for the archive.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_restarted_node_filters_a_delayed_line_as_it_did_before`.
