# With clocks at 1970, recognising one repeat read the whole history

- **Found by:** An independent test of disks and clocks (by a model).
- **How it showed:** The wait grew with the history, to 0.6 s at 1.6 million reports, and every backlog waited with it.
- **Cause:** Chunks were found by the report's time alone, and every boot has the same times.
- **Fix:** Reports that come over an hour after their time are also indexed by array and boot.
- **Test:** `test_a_repeat_from_a_clock_at_1970_is_sought_only_in_its_own_boot` in `tests/store/test_late_index.py`.
