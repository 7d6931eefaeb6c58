# Two kills of the backfill cost a sound

- **Found by:** An independent test of overload and odd input (by a model).
- **How it showed:** 299 of 300 shots were located, also after a restart.
- **Cause:** Two failures were taken to prove a harmful report. The search then blamed the last array, and its debt was
  cleared.
- **Fix:** The look is tried again before an array is blamed, and what is left out stays owed.
- **Test:** `test_looks_that_fail_for_no_fault_of_the_reports_cost_no_sound` in `tests/site/test_owed.py`.
