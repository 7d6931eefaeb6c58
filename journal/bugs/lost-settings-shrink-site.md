# With its settings lost, a site of three nodes started as one

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: `up` made new settings, and n1 went on without its log.
- **Cause:** New settings were made whatever data the folder had.
- **Fix:** They are refused if they leave out a node that has data.
- **Test:** `test_a_site_whose_settings_are_lost_does_not_begin_again_with_fewer_nodes` in
  `tests/cluster/test_lineage.py`.
