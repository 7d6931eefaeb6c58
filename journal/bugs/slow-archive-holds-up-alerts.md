# A slow disk under the leader made every alert seconds late

- **Found by:** An independent test of the clients and connectors (by a model).
- **How it showed:** With 50 ms added to each write of the leader's SQLite files, alerts left 3.8 s (median) after their
  lines. The node kept the lead.
- **Cause:** An alert is read from the archive, so it waits for a write. A node counted as slow only by its beats, which
  never touch the archive.
- **Fix:** Beats carry the time of the node's last writes. A node whose writes take four times as long as the others',
  and 0.4 s more, lags, and another takes the lead.
- **Test:** `test_the_lead_leaves_a_node_whose_archive_is_slow` in `tests/cluster/test_lag.py`.
