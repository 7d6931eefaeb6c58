# A failed sync stopped a single node, which asked for a restore

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** With `fsync` failing for 3 s for want of room, the node exited. Its archive was sound.
- **Cause.** A failed sync leaves the unsynced pages in doubt, and the node had no way to settle that but a copy from another
  node.
- **Fix.** The node closes the archive, moves the write-ahead file's pages into the main file, which syncs them afresh, and
  checks it whole. It tries until the disk allows that. The log has whatever is missing. A fresh copy of the file would do as
  well, but needs room on a disk that is full.
- **Test.** `test_a_single_node_goes_on_by_itself_after_failed_syncs`.
