# Retention deletes nothing while the leader keeps changing

- **Found by:** An independent check of a record against the promises (by a model).
- **How it showed:** With a fault every 12 to 20 s, old reports were deleted 347 s after the limit was set, where two minutes are promised. Nothing was lost.
- **Cause:** A leader waits a minute before it acts on a limit, and each new leader begins that wait again. Release 0.6.0 has the same loop.
- **Fix:** The first leader to see a limit writes the time into the log, and every leader counts the minute from that. A count on each node would begin again at its restart.
- **Test:** `tests/cluster/test_retention_under_takeovers.py`.
