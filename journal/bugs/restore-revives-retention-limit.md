# A restore brought back a limit that had been lifted

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Two days after the restore all 32 reports were deleted, and 16 of them were in no backup.
- **Cause:** The limit was not among the settings that a restore takes from later histories, and the command never named
  it.
- **Fix:** A restore takes the longer of the backup's limit and the last that the site had, on this machine or on
  another. Taking the later one would delete again what a restore after a mistyped limit is meant to bring back. If no
  archive at hand has gone on from the backup, the latest word is unknown, so there is no limit until one is set. The
  command says which holds.
- **Test:** `tests/cluster/test_restored_limits.py`.
