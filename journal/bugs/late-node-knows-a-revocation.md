# A restore undid what only an absent node knew of

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** A revocation or a withdrawal was undone if only a stopped worker had it, or a replica that the site
  had gone on without.
- **Cause:** [A restore asks only the nodes that run](restore-overlooks-histories.md). Any other set its history aside
  unread.
- **Fix:** Once such a node serves, it writes to the log each revocation, later limit, withdrawal and retirement that
  the site lacks, unless its history was a trial's. Until it returns, nothing can know of them.
- **Test:** `test_a_node_that_comes_after_a_restore_takes_away_what_only_it_knew_of` in
  `tests/cluster/test_late_histories.py`.
