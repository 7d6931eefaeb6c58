# On five replicas, a disk from a moment with three voters could be elected by one other

- **Found by** a seeded model of the replicas (`tests/cluster/simulated_replicas.py` in commit ed1d72f2). It has not been seen with real processes.
- **How it would show.** Two of five replicas rejoin at once, so for a moment there are three voters. One of those then stops, or a copy is made of
  its disk. After a later power cut, two members that are behind may start, since a majority of five is three. But that disk counts three voters,
  so the two elect it, and the records since then are lost.
- **Fix.** Each disk now says how many voters its own log names. One that is behind may resume only if it needs as many votes as the newest does.
  A replica with a sound log also no longer gives up its place when that would leave three voters. All three others have then just taken a write,
  so it can safely resume.
- **Test.** `test_an_old_disk_that_counts_three_voters_of_five_never_resumes`. Without the rule, 7 of the model's 600 runs lost a record, and with it none did.
