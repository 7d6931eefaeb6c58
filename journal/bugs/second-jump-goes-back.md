# A second restore put epochs and cursors below the first's

- **Found by:** An independent test of disks and clocks (by a model).
- **How it showed:** The epoch went from 72,144 to 36,275.
- **Cause:** The jump depended on the age and the counters of the one file.
- **Fix:** Counters pass those of every archive on the machine, and a level that depends only on the site's age.
- **Test:** `test_counters_rise_from_each_new_log_to_the_next` in `tests/cluster/test_restoring.py`.
