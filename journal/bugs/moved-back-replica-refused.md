# A replica that moved back to an earlier address was refused

- **Found by** A reading of the operator's tools (by a model).
- **How it showed.** It exited, saying that it had been removed or replaced.
- **Cause.** Moving dismisses the old address, lest the old machine return, and nothing told that machine's disk from the one
  that had moved.
- **Fix.** The etcd folder notes the address at which it joined.
- **Test.** `test_a_replica_can_move_back_to_an_address_that_it_had` in `tests/cluster/test_members.py`.
