# A site whose machines all had new addresses never started, and did not say why

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** All three nodes said only that they were catching up.
- **Cause.** etcd calls the addresses that it has stored, and only a majority can change them. The wait for that majority had
  no message.
- **Fix.** Every wait for a vote gives a reason. If most stored addresses are not in the settings, it names `recover
  --from-archive` and the replica with the newest log, from which nothing is lost. The nodes do not do that by themselves: it
  needs all of them stopped and makes cursors jump, and a slip in the settings looks the same.
- **Test.** `test_replicas_that_have_all_moved_name_the_way_out`.
