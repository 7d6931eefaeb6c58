# A restore to one node overrode the others unasked

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** With no `--replace` the site was rolled back, and a revoked admin token worked.
- **Cause:** Only the named folder was looked at, and any later origin outranked the others.
- **Fix:** Every local folder is locked and read, and a node that answers stops the command. On other machines a history
  gives way only to a restore that had `--replace`.
- **Test:** `test_a_restore_to_one_node_heeds_the_histories_of_the_others` in `tests/cluster/test_restoring.py`.
