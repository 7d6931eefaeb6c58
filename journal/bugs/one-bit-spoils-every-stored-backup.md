# One flipped bit spoiled every scheduled backup, unseen

- **Found by** A reading of the journal, and then an independent test (both by a model).
- **How it showed.** After one bit of a segment's piece had flipped, none of three backups could be restored, and `status` showed nothing.
- **Cause.** Backups share pieces, and a piece was trusted for as long as its ETag or its file's time stayed the same.
- **Fix.** Each backup reads the next stretch of its pieces back, sends a bad one again, and lists a problem. See [the design](../stored-backups.md#damage).
- **Left.** Decay after a piece's last turn is unseen until its next. The SQLite file of an older backup is not read again, but that spoils only one backup.
- **Test.** `test_a_shared_piece_that_has_decayed_is_mended_for_every_backup_and_is_a_problem` and the two after it, in `tests/cluster/test_stored_backups.py`.
