# After a reboot, a backlog waited for some other sound

- **Found by:** An independent test of disks and machines' clocks (by a model).
- **How it showed:** 0 of 10 shots were located after ten minutes of quiet.
- **Cause:** A debt was due only when its array's present boot had a clock.
- **Fix:** It is due when the array has any clock. What that does not cover becomes a doubt.
- **Test:** `test_a_backlog_is_located_although_its_arrays_have_since_rebooted` in `tests/site/test_owed.py`.
