# One damaged old block ended a single node's backups

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The node served on, but every `backup` failed, with `--incomplete` too.
- **Cause.** A backup is checked whole, and any damage was fatal.
- **Fix.** `--incomplete` writes a new archive from the blocks that pass their checksums, makes every index anew, and takes in the rest of the log (`store/salvage.py`). A lost report keeps its id as a heartbeat without a time. Lost lines are a hole in the feed, like a restore's. An event whose newest line is lost leaves history, since its older line might show a shot that was retracted.
- **Options that lost.** A first fix copied the damaged block along, and `restore` refused the copy. Replacing only the bad block does nothing for a bad sector, which breaks SQLite's own pages. Reading lost reports as withdrawn would have retracted their events at the next withdrawal.
- **Second fix.** Damage to the state, the roster, the settings or the marks of repeats was refused, since a lost setting may be a revocation. Each is now kept twice, as an SQLite index over its whole blocks, which no writer can forget to update. Of an archive's pages, zeroed in turn, 6 were refused before and none is now. A restore reads a damaged archive's revocations the same way.
- **Left.** Damage to both copies, or to SQLite's list of tables, is refused. A lost block of lines is refused if the index of events is damaged too. Every line is decoded, which was not timed on a large archive.
- **Test.** `tests/cluster/test_salvage.py`, one of whose tests zeroes each page of an archive in turn, and `test_the_rest_of_an_archive_with_a_damaged_old_block_can_be_restored` in `tests/cluster/test_archive_faults.py`.
