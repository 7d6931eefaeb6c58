# A chain of backups in which a name recurred could not be restored

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Nightly backups were named for their weekdays, with a folder for each week. All exited 0, and from
  the second Monday on none could be restored.
- **Cause:** A backup recorded only the bare name of the one before it, and a restore looked only in its own folder.
  `--since` also took the earlier backup's catalogue for what the chain held, though a file might be gone or damaged.
- **Fix:** Segments are named by their content, so a restore takes each from any backup that carries it: first from
  those that are named, and then from the owner's other backups in the same and neighbouring folders. That also opens
  the chains of 0.6.0, which ids for backups would not have done. `--since` reads the whole chain, and leaves out only
  what is sound there and not in a namesake. So it now costs a read of all of history.
- **Test:** `test_a_backup_can_be_restored_whatever_had_become_of_the_first_of_its_chain` in
  `tests/cluster/test_fetching.py`, and the chain that 0.6.0 made in `tests/cluster/test_released_site.py`.
