# Marks made through a node of 0.3.0 replaced one another during an upgrade

- **Found by** an independent test of the core (by a model).
- **How it showed.** 76 of 134 such marks were gone afterwards.
- **Cause.** That release keeps one mark for an incident, and one set of ties.
- **Fix.** Each upgraded node sees what such a write replaces, and stores a copy through the log. The ledger cannot add it by
  itself, since the old node's would then differ. A copy is lost only if every upgraded node ends between the two writes.
- **Test.** `tests/cluster/test_upgrades.py`: `test_marks_and_ties_that_a_node_of_release_030_replaces_are_kept`.
