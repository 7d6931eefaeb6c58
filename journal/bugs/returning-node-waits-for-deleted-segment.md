# A returning node waited for a segment that no node had

- **Found by:** An independent test of the log and the archive (by a model).
- **How it showed:** A replica came back after longer than the limit of retention, with its newest segment damaged. It
  never started.
- **Cause:** The ledger reads that segment as it opens, which is before the log can say that the archive is too old.
- **Fix:** The fetcher notes in a reader's request that the other nodes lack the file. A start that fails so counts as
  damage, and the node takes a copy. A slow transfer does not, or a slow link would cause needless copies.
- **Test:** `test_a_node_whose_start_needs_a_segment_that_no_node_has_takes_a_copy` in
  `tests/cluster/test_missing_segments.py`.
