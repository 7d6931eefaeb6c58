# Paused districts and backfills still took most of a processor

- **Found by:** a profile of 130,000 arrays on twelve machines (by a model).
- **How it showed:** cores waited for a processor as long as they ran, and the background took 0.5 to 0.8 of a core beside them.
- **Cause:** each paused process ran for a tenth of the time, by its own clock. A node has about six.
- **Fix:** [they all run in the same moments](../lending-idle-processors.md).
- **Test:** `test_paused_processes_all_run_in_the_same_moments` in `tests/cluster/test_spare_cpus.py`.
