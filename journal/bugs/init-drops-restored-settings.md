# A later `init` dropped the alerts that a restore had added

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: the operator's folder never got them, and its copies replace each machine's settings.
- **Cause:** `restore` named only the other machines.
- **Fix:** In part: it now names that folder too. Nothing links the two, so an operator who skips the step still loses
  them. `test_the_next_init_keeps_the_broker_that_a_machine_got_from_a_backup` is expected to fail.
- **Test:** `test_a_setting_of_the_backup_that_contradicts_the_new_sites_is_left_out` in
  `tests/cluster/test_lineage.py`.
- **Options that lost** (reasoned, not built): a second settings file that `init` never writes, or a node that adds the
  restored tools again. With either, a trial whose `soundfix.toml` names no broker could still take the real site's
  uplinks, which is the worse loss.
