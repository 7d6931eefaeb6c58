# Backups that were known to be damaged displaced the sound ones

- **Found by** An independent test of the fixes to backups (by a model).
- **How it showed.** A store began to garble what it was sent. Each read-back said so, but with `keep = 2`, no backup could be restored after the second.
- **Cause.** A backup counted as stored, and as one of those to keep, whatever its read-back had found.
- **Fix.** If a piece is read, is wrong and cannot be mended, the new manifest is deleted and the try fails. The next try reads that piece first. A broken link proves nothing about a piece, and so withdraws no backup. Damage in a piece whose turn has not come is still unseen.
- **Test.** `test_a_backup_that_is_shown_to_be_damaged_fails_and_does_not_displace_a_sound_one` in `tests/cluster/test_stored_backups.py`.
