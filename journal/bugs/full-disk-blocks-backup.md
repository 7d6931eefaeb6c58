# A stopped node on a full or read-only disk could not be backed up

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** `backup` failed with an I/O error, even with `--incomplete`.
- **Cause:** SQLite makes side files in order to read.
- **Fix:** The archive and the log are first copied beside the backup. `immutable=1` would have ignored a killed
  node's last writes.
- **Test:** `test_a_stopped_node_on_a_full_disk_is_backed_up` in `tests/cluster/test_lineage.py`.
