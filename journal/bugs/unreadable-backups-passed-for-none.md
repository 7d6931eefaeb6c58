# A restore took a folder that it might not read for an empty one

- **Found by** Two independent tests of the backups (by a model).
- **How it showed.** On a new machine, whose user had another id, `restore` said that the backup disk had no backup. With two histories there, it restored the older one, with 100 of 1,000 reports, and exited 0.
- **Cause.** The listing used `Path.rglob`, which skips a folder that it may not read.
- **Fix.** Such a folder is an error that names it. Only `lost+found` and hidden folders are passed over. A backup that is named in full needs only its own folder, and the schedule now lists only its own.
- **Test.** `test_a_history_that_may_not_be_read_is_an_error_and_not_an_absence` in `tests/cluster/test_stored_backups.py`.
