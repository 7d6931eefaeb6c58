# With `max_mbit_s`, one passing fault failed a backup

- **Found by** An independent test of the backups (by a model).
- **How it showed.** After one 503, the problem said that a stream was not seekable.
- **Cause.** The paced body was a generator, which botocore could not rewind.
- **Fix.** It is a stream that can be rewound.
- **Test.** `test_a_capped_upload_and_a_download_are_tried_again_after_a_passing_fault` in `tests/cluster/test_stored_backups.py`.
