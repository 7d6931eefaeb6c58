# A rolling upgrade stopped all three nodes at once

- **Found by** an independent test of failing parts (by a model).
- **How it showed.** With 16 million events, each node said that it was ready, and then refused reports for 20 s. By then the
  next had been restarted, and no node took a report for 9 s.
- **Cause.** The [copies of columns](key-frame-bit-unseen.md), which were new, were built in the first ordinary write.
- **Fix.** They are built before the node serves, and `/readyz` says so.
- **Test.** `tests/cluster/test_archive_faults.py`: `test_an_earlier_release_s_archive_is_indexed_before_the_node_serves`.
