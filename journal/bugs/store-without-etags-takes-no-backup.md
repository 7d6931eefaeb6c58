# A store whose listings have no ETag took no backup

- **Found by** An independent test of the backups (by a model).
- **How it showed.** The problem said only that the process had ended.
- **Cause.** The listing took the ETag for granted, and an unforeseen error was not passed on.
- **Fix.** An object's time and size stand in for it, and any error's text reaches the problem.
- **Test.** `test_a_store_whose_listings_have_no_etags_takes_backups` in `tests/cluster/test_stored_backups.py`.
