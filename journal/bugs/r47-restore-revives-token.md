# A restore with no surviving archive brought back revoked tokens

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A revoked admin token worked again.
- **Cause:** Every token of the backup came back by default.
- **Fix:** Viewer and admin tokens return only if an archive as new as the backup has them in force, or with
  `--keep-tokens`. Device tokens return, and their later limits, like withdrawals and retirements, are lost with the
  last archive: nothing holds them.
- **Test:** `test_no_token_that_can_read_returns_unless_an_archive_shows_that_it_may` in
  `tests/cluster/test_restoring.py`.
- **Still open:** The lost limit, if no replica's disk survives on any machine. The restore's inputs are then the same whether or not
  the change was made, so no rule can bring it back. Withholding device tokens would cut every gateway off, and radio servers do not resend.
  Limiting each to the arrays that it had reported for is no closer to the unknown limit, and refuses arrays that were
  added since. `test_a_gateways_limit_outlasts_the_loss_of_every_archive` in `tests/cluster/test_lineage.py` is expected to fail.
- **Why the case that first showed it still fails.** It passes only if the limit holds, or if `restore` refuses. Take two sites with one
  backup, in one of which a gateway is then limited to one array, and lose every data folder of both. The restores get the same
  bytes, so they treat that token alike. To refuse the limited token's other arrays is to cut off the other site's gateway, and to
  refuse the command is to refuse every restore after the loss of a single node's disk. Both are promised not to happen.
  A copy of the limits beside the keys would pass the case, which deletes only the data folder. But on a deployed machine a node
  may not write that folder, and under `up` it is on the same disk. What does survive is used: every replica's disk, and a
  [running worker's](restore-overlooks-histories.md).
