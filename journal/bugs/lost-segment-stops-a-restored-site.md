# On a site that was once restored, one lost segment kept every starting node from serving

- **Found by:** A failure of `tests/cluster/test_fetching.py` on a full machine.
- **How it showed:** A node copied the archive, and then stayed unready with no message.
- **Cause:** After a restore, a node waits until most replicas have all the restored segments. It did so at every later
  start too. The test had passed only while the others had not noticed that their files were gone.
- **Fix:** That wait ends for good once the site has served.
- **Test:** `test_a_node_with_an_empty_disk_serves_while_old_history_is_out_of_reach` now makes a peer notice first.
