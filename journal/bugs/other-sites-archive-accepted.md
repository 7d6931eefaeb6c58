# A node served another site's archive

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Once the log had passed its position it was ready, with a trial's reports and tokens.
- **Cause:** Every site that was never restored has the same origin.
- **Fix:** Before it follows the log, a node compares its cursor base with its peers'.
- **Test:** `test_a_node_with_another_sites_archive_never_follows_the_log` in `tests/cluster/test_stopped_replicas.py`.
