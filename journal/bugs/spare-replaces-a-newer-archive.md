# A single node swapped its archive for a spare that its log could not bring up to date

- **Found by** An independent test of the backups (by a model).
- **How it showed.** With one bad sector in the archive and one in the log, the node set the archive aside and never became ready. With the log moved away, it served 5,000 of 6,200 reports, and showed no fault.
- **Cause.** The spare was checked, but the log since was not. Nothing read that part of the log until it was needed.
- **Fix.** Both are read before the archive is touched, and otherwise the node stops. They are also read at each start and daily, and damage has the spare made anew. A page of the log that cannot be read now gives an error that names the way out.
- **Test.** `test_a_spare_whose_log_is_damaged_never_takes_the_place_of_an_archive_that_has_more` and the one after it, in `tests/cluster/test_spare.py`.
