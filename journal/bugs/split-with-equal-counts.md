# A split that left both sides with as many reports went unnoticed

- **Found by:** A review of [the digests](../digests-of-verdicts.md) (by a model).
- **How it showed:** In a test, one node had a report that the others lacked, and they had one that it lacked. After the
  upgrade all three served, and each report stayed on its own side.
- **Cause:** Of the history before format 4, only counts enter the digest.
- **Fix:** On a site that has deleted reports, each node reads the rest once, and shares a checksum for each day through
  the log. One whose sums differ from a majority's is outvoted, and gives its reports back.
- **Options that lost:** Reading them into the digest at the first entry of format 4 would stop the site for the whole
  read, and need segments that workers lack. One sum for all history could not be compared after the next deletion.
  Sums in beats would let a node that has not finished reading confirm the wrong side.
- **A wrong guess:** Sums were first kept for good. But a majority that later took another side's history would then
  have outvoted that side again and again. So all nodes sum anew after each mending, and after a restore.
- **Left:** A worker that lacks segments is not compared.
- **Test:** `test_an_earlier_split_is_noticed_though_each_side_has_as_many_reports` in `tests/cluster/test_splits.py`.
