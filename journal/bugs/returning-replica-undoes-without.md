# A returning replica made a site of five wait again for one that was given up

- **Found by** an independent test of the fixes to recovery (by a model). No release had it.
- **How it showed.** After `recover --without n4 --without n5` and a power cut, n4 started with the rest, and all four waited for n5.
- **Cause.** The operator's word was wanted on every disk that answered, and n4 had never been told. The list of members could also be taken from its old disk.
- **Fix.** The list is that of the newest log, and the word is wanted on its members' disks.
- **Test.** `test_the_word_on_a_lost_replica_holds_when_another_that_was_given_up_returns` in `tests/cluster/test_rejoin.py`.
