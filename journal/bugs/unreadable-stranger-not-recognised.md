# Another site's disk was not recognised if its archive was unreadable

- **Found by** A reading of the operator's tools (by a model).
- **How it showed.** Its Raft log could lead after a restart of all.
- **Cause.** Only the archive said which site a disk was from.
- **Fix.** A node also notes that in the file `site-id`.
- **Test.** `test_a_disk_knows_its_site_though_its_archive_is_unreadable` in `tests/cluster/test_other_machines.py`.
