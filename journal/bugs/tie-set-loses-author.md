# A set of ties lost its author

- **Found by** an independent test of the API (by a model).
- **How it showed.** With two admins within 10 ms, about one set in ten had no `by` or `time` in the history.
- **Cause.** The author came in a second record, which another change or a failure could forestall.
- **Fix.** The author is a setting of its own, in the record that changes the ties. The whole set cannot go there twice: two
  of 900 kB pass the log's limit.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_set_of_ties_has_its_author_though_its_node_dies_at_once`.
