# A node that came after a restore cancelled a withdrawal that was made since

- **Found by:** An independent test of the operator's tools (by a model), in a fix that no release had.
- **How it showed:** Three forged shots were located again, and a limit of 45 days became 365.
- **Cause:** A review had found that a late history's cancellations, longer limits and `places=forget` were ignored. The
  fix for that took whichever had the higher version, but counts of writes mean nothing between two logs.
- **Fix:** A late history only takes away: it can make the very same withdrawal forget its places. Comparing the
  withdrawals' times would not save cancellations, since an admin who repeats a withdrawal in force leaves no trace.
- **Left:** A cancellation that only a late node knows of must be made again, and that node shows a fault until then. A limit that it may have lengthened
  [is lifted](restore-keeps-a-stale-limit.md).
- **Test:** `test_a_late_history_forgets_places_but_undoes_nothing` in `tests/cluster/test_late_histories.py`.
