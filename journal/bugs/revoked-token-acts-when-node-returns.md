# A revoked admin token's change took effect when a dead replica returned

- **Found by:** An independent test of the cluster (by a model), in a fix that no release had.
- **How it showed:** A stolen token limited a gateway just as etcd's leader died. The token was revoked, the node came
  back, and the gateway's reports were refused.
- **Cause:** The node [repeated its last requests](returning-node-destroys-records.md). The ledger voided this one, and
  the node then made the restriction in the service's own name.
- **Fix:** Only a revocation is made after the ledger has voided it, and only if its caller's token is still in force.
- **Test:** `test_a_change_is_repeated_only_while_its_caller_s_token_is_in_force`.
