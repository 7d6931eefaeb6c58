# After a restore on a machine with a slow clock, the other replicas gave back all that it was to end

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** With one clock five minutes slow, wrong ties and a thief's admin token were back within 15 s.
- **Cause:** The time of the restore was by that one clock, so the other histories seemed to have served after it.
- **Fix:** The restore's [note](../giving-back-whole.md#what-a-restore-is-owed) goes by the median of the replicas' clocks,
  and covers every history that it has read.
- **Test:** `test_a_restore_by_a_slow_clock_is_owed_nothing_of_what_it_replaced` in
  `tests/cluster/test_owed_after_restores.py`.
