# A trial restore vouched for a revoked token

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Friday's backup was restored over a trial of Monday's, and a revoked admin token worked.
- **Cause:** Histories were compared by cursor, which a restore makes jump.
- **Fix:** Positions are compared, and only within one log. Tokens return only where the backup's own log survives.
- **Test:** `test_a_trial_does_not_vouch_for_a_token` in `tests/cluster/test_lineage.py`.
