# During an upgrade, a node of an earlier release kept that release's faults

- **Found by** a reading of the changelog of 0.4.0, and then under load: a node of 0.3.0 that had just been cut off let a revoked admin token issue another.
- **Cause.** An old node ran its own code beside the new ones, which wrote only what it could judge alike.
- **Fix.** Releases no longer run side by side. Every entry has format 3, at which a node of 0.5.0 or earlier stops serving, and the
  ledger voids every later entry of an earlier format. A new node's first heartbeat is such an entry, so it precedes any revocation
  that a new node confirms. That replaced the pending change, the copies of replaced marks and ties, and the wait for old nodes to fall silent.
- **An option that lost.** Confirming a revocation only once every old node had it would have kept all that code, for one stop of the site a release.
- **Checked with 0.5.0 itself.** One node of three was upgraded. The other two answered 503 with "the log holds an entry of format 3: upgrade this
  node", and their etcd members went on voting. 0.5.0 exited on the upgraded folder. After the upgrade all three had every report.
- **Test.** `tests/cluster/test_upgrades.py`, and `tests/cluster/test_released_site.py` for what earlier releases stored.
