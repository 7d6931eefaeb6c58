# Reports had no token for a day after an old node was removed

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** Quotas did not hold, and `withdraw --of-token` found nothing.
- **Cause.** The last beat of a stopped 0.3.0 node counted for 24 hours, because it would have misread the log on its return.
- **Fix.** An old node stops at a guarded record instead of misreading it, so 20 s of silence are enough, and its later beats
  change nothing.
- **Test.** `tests/cluster/test_guarded_writes.py`:
  `test_tokens_are_recorded_soon_after_the_last_old_node_has_gone_for_good`.
