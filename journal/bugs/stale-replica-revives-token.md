# A restore on a machine that was behind undid what the other machines knew

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** n1 had been stopped before a token was revoked and reports were withdrawn. After a restore on n1 the
  token worked on all three nodes, though two disks had the revocation.
- **Cause.** `restore` reads only its own machine, and the others set their histories aside unread.
- **Fix.** A restored archive is provisional. Before any node takes it up, its node asks every other replica for its
  histories, takes in what an admin took away, and lifts its counters past theirs. Letting each node write its own
  revocations to the new log lost: the token would work until they landed.
- **Test.** `test_what_an_admin_took_away_outlasts_a_restore_on_a_machine_that_missed_it` in
  `tests/cluster/test_other_machines.py`.
