# A restore wrote settings that nothing could read

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The backup's temperature was added to a site that gave its speed of sound.
- **Cause:** Keys were merged one by one, unchecked.
- **Fix:** Each is added only if the settings then load.
- **Test:** `test_a_setting_of_the_backup_that_contradicts_the_new_sites_is_left_out` in
  `tests/cluster/test_lineage.py`.
