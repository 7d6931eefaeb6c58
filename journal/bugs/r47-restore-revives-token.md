# A restore with no surviving archive brought back revoked tokens

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A revoked admin token worked again.
- **Cause:** Every token of the backup came back by default.
- **Fix:** Viewer and admin tokens return only if an archive as new as the backup has them in force, or with
  `--keep-tokens`. Device tokens return, and their later limits, like withdrawals and retirements, are lost with the
  last archive: nothing holds them.
- **Test:** `test_no_token_that_can_read_returns_unless_an_archive_shows_that_it_may` in
  `tests/cluster/test_restoring.py`.
- **Second fix:** If no disk survives, the restore's inputs are the same whether or not a gateway was limited after the backup. So a real restore
  now refuses until the operator has given such changes, and the word that there were no others (`cluster/backup/later_changes.py`). Withholding device tokens lost,
  since it cuts every gateway off, and radio servers do not resend. So did limiting each to the arrays that it had reported for, which is no closer to the
  unknown limit. A copy of the limits beside the keys would be on the same disk.
- **Its test:** `test_a_restore_with_no_archive_left_needs_the_changes_since_or_the_word_that_there_were_none` in `tests/cluster/test_lineage.py`.
