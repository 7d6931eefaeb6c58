# A revoked admin wrote through an old node that was locked out

- **Found by** an independent test of the core (by a model).
- **How it showed.** A node of 0.3.0 or 0.4.0 came back after the upgrade had ended. It answered only 503, yet a revoked
  token replaced the ties and made up to 8 admin tokens through it.
- **Cause.** The node's service starts again each second, with a ledger that ends before the revocation, and appends plain
  `Put`s. The new ledgers took them.
- **Fix.** Once `guarded` is set, the ledger voids plain `Reports`, and any plain `Put` but the leader's. An upgraded node
  whose record is overtaken by the switch sends it again as a guarded one.
- **Test.** `tests/cluster/test_upgrades.py`: `test_a_node_that_is_locked_out_changes_nothing`,
  `test_what_is_on_its_way_as_the_upgrade_ends_is_stored`.
