# After a restart, `status` did not list a dead node

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** After `recover --without n3`, two nodes were ready and there was no row for the third.
- **Cause.** A node listed only those that it had heard in the last day.
- **Fix.** Every node of the settings is listed. One that was never heard is down since this node started.
- **Test.** `tests/cluster/test_upgrades.py`: `test_a_node_of_the_site_is_listed_as_down_though_it_was_never_heard`.
