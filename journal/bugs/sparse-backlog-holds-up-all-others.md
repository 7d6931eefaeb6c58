# One long, sparse backlog held up every other late shot

- **Found by:** An independent test of overload and odd input (by a model).
- **How it showed:** A shot that was 20 s late was published after 112 s.
- **Cause:** There was one sweep at a time, and each half minute of it costs a job.
- **Fix:** Up to four sweeps run together, and the newest goes first.
- **Test:** `test_a_new_backlog_does_not_wait_for_the_sweep_of_a_long_one` in `tests/site/test_owed.py`.
