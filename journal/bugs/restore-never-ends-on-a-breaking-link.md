# A restore from S3 never ended on a link that kept breaking

- **Found by** An independent test of the backups (by a model).
- **How it showed.** With a break after every 5 MB, eight runs fetched 42 MB of a backup of 7.7 MB, and none ended.
- **Cause.** A restore resumed only by whole files, and an answer that broke off was not asked for again.
- **Fix.** A file keeps those of its first pieces whose hashes are right, and each piece gets three tries.
- **Test.** `test_a_restore_that_is_cut_off_after_every_piece_fetches_each_once` in `tests/cluster/test_stored_backups.py`.
