# A node of 0.3.0 replaced an acknowledged mark

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** In a rolling upgrade, "carcass found" was gone after another ranger marked the incident through an old
  node.
- **Cause.** An incident's first mark used the key under which 0.3.0 keeps its only one.
- **Fix.** Marks go under numbered keys, and that key is read as one more mark. It is written only beside nodes of 0.4.0,
  which never replace it and show no marks without it.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_node_of_release_030_does_not_replace_a_mark`; `bench/upgrade.py`.
