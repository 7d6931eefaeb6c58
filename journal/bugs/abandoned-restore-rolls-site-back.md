# A restore that never went into service rolled the site back later

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** n1 was restored and stayed down. The others went on, and at the next start of all, 500
  acknowledged reports were gone and a revoked token worked.
- **Cause:** `--replace` outranked every other history for ever.
- **Fix:** The word carries its time, and covers only what had been served before it. Otherwise all replicas wait for
  the operator. A stopped backup of such a node is refused.
- **Test:** `test_a_restore_that_the_site_went_on_without_waits_for_the_operators_word_again` in
  `tests/cluster/test_stopped_replicas.py`.
