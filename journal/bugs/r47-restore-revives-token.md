# A restore with no surviving archive brought back revoked tokens

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A revoked admin token worked again.
- **Cause:** Every token of the backup came back by default.
- **Fix:** Viewer and admin tokens return only if an archive as new as the backup has them in force, or with
  `--keep-tokens`. Device tokens return, and their later limits, like withdrawals and retirements, are lost with the
  last archive: nothing holds them.
- **Test:** `test_no_token_that_can_read_returns_unless_an_archive_shows_that_it_may` in
  `tests/cluster/test_restoring.py`.
