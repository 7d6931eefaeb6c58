# A burst to several nodes passed a token's quota of names

- **Found by** a reading of the code (by a model).
- **How it showed.** Each node could admit up to 9,000 names that the others had on their way.
- **Cause.** Quotas were applied only before the log.
- **Fix.** A record says how much room its sender had, and at what size of the roster. The ledger takes off the names that
  the sender has enrolled since.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_burst_to_every_node_does_not_pass_a_quota`.
