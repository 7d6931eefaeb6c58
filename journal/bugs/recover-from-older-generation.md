# A recovery began from a log that a later one had followed

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: it was accepted with the later history on the same machine.
- **Cause:** Only folders of one generation were compared.
- **Fix:** A later generation that has served is a reason to refuse.
- **Test:** `test_a_recovery_does_not_go_back_to_a_log_that_a_later_one_has_followed` in
  `tests/cluster/test_lineage.py`.
