# `recover --from-archive` lost the last second

- **Found by:** A reading of the code (by a model).
- **How it showed:** The runbook said so.
- **Cause:** An archive is written every half second, and the rest was only in etcd's folder.
- **Fix:** The command reads the records from etcd's database and write-ahead log. It also refuses an archive that
  another on the machine is ahead of.
- **Test:** `test_a_recovery_takes_in_what_the_archive_lacks_of_the_log` in `tests/cluster/test_stopped_replicas.py`.
