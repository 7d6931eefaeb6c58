# `urls` were not where `up` had put the nodes

- **Found by** an independent test of the API (by a model).
- **How it showed.** With other ports, the page could not move to another node.
- **Cause.** Each node took the others' addresses from the settings.
- **Fix.** `up` gives every node all the addresses.
- **Test.** `tests/cluster/test_up.py`: `test_the_status_gives_the_addresses_that_up_has_chosen`.
