# A machine that was too slow to be ready kept etcd's lead

- **Found by:** a run of nine nodes on one machine with two of them slowed, and a run of 260,000 arrays on twenty machines.
- **How it showed:** the node was not ready for 100 s or more, and its member led all that time. Nobody gathered records, so every node appended for itself, and an append took 126 and 318 ms.
- **Cause:** only the leader's own node moved the lead, and only while it was ready. A handover also began with a write that was given 0.2 s, which a slow log cannot meet.
- **Fix:** another replica takes the lead once the leader's node has been unready or unheard for 3 s. The first write is timed against one through the leader. Stolen time now counts against a replica.
- **Test:** the tests of etcd's lead in `tests/cluster/test_voter.py` and `test_placing.py`. On one machine the lead left 11 s after the slowing began.
