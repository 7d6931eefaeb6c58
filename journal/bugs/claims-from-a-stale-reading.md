# A node claimed a seat from a stale reading

`test_a_leader_that_has_been_replaced_unawares_puts_no_state_back` failed in 5 of 24 runs, and in none of 24 before seats had one watcher.

The watcher learned a seat's term only from records. The test raises the term in the ledger itself, so every later claim was void, and the node
never led again. No real record can do that. The watcher now reads the seat again after each claim or term, and the test is unchanged.

One of the five had another cause: the test's thread read every gauge while the node changed them. The tests now read metrics on the node's thread.
