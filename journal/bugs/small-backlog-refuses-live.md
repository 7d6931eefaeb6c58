# A backlog sent 100 lines at a time had its array's live reports refused

- **Found by** an independent test of the clients (by a model).
- **How it showed.** 18 of 40 live reports got 429 while the array drained 20,000 old ones.
- **Cause.** A small request was taken for live whatever its times, since a wrong clock's live reports look old.
- **Fix.** Reports of the last minute have an allowance of their own, which old ones never use. Small requests of old reports
  keep theirs, ahead of large backlogs.
- **Test.** `tests/cluster/test_intake.py`: `test_nor_does_one_that_comes_in_small_requests`.
