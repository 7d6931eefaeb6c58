# In a bucket with versions, no old backup was ever freed

- **Found by** An independent test of the backups (by a model).
- **How it showed.** With `keep = 1`, the bucket held five backups after five. History that retention had deleted stayed too.
- **Cause.** A deletion with no version only hides the object.
- **Fix.** The schedule also deletes the versions of what it has deleted. Leaving them, with a warning, was the other choice, since versions guard against a stolen key. But they do so only if the key may not delete them. Such a key gets the warning, which asks for a rule in the bucket.
- **Test.** `test_a_bucket_with_versions_is_rid_of_the_backups_that_are_not_kept` in `tests/cluster/test_stored_backups.py`.
