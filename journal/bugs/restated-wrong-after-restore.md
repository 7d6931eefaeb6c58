# `/v1/restated` vouched for an epoch that a restore had lost

- **Found by:** An independent test of the core (by a model).
- **How it showed:** It said `false` of a copy that was 200 m out.
- **Cause:** A lost epoch was read as the last one before it.
- **Fix:** An epoch that the archive lacks counts as restated.
- **Test:** `test_an_epoch_that_a_restore_lost_counts_as_restated` in `tests/cluster/test_restoring.py`.
