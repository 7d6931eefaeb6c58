# A version of the ties could be given twice

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** After a restore with no surviving archive, version 1 stood for two sets.
- **Cause:** [Only surviving archives](restore-reuses-frame-names.md) showed which versions had been given.
- **Fix:** The next version of the ties or of the test sounds passes the floor of revisions, which every restore raises.
  Like the other counters, it still needs a right clock or `--restored-since` to pass a restore of which no disk is
  left: [no rule can do without both](wrong-clock-orders-histories.md).
- **Test:** `test_no_version_of_the_ties_is_given_again_though_no_archive_shows_it` in
  `tests/cluster/test_restoring.py`.
