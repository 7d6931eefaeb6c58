# A node that came after a restore kept quiet about a cancelled withdrawal and a lifted limit

- **Found by:** A reading of the restore, in an independent test (by a model).
- **How it showed:** Only in a test. The restored site went on deleting by a limit that the operator had since lifted.
- **Cause:** A late history gave the site only the withdrawals that it lacked altogether, and no limit on history.
- **Fix:** It also gives a later version of a withdrawal, and a later limit that keeps more.
- **Test:** `test_a_late_history_s_cancellation_and_longer_limit_count` in `tests/cluster/test_late_histories.py`.
