# A node that copied another's archive could do so again and again

- **Found by** an independent reading of the code (by a model). None of the three was seen on a running site.
- **Tests.** `tests/cluster/test_refilling.py`.

| How it would show | Cause | Fix |
|---|---|---|
| One failed fetch of a segment discards the whole copy. | The request was dropped, since the folder did not yet list that segment. | It stays, unless a peer says that it has no such file. |
| After a recovery, a disk that is over half full never gets its copy. | Its segments were set aside, and fetched again. | A sound file of the same name is linked from the history that was set aside. |
| A node with no room asks for a copy every second. | Every failure was retried alike. | It says that its disk is full, and asks again after a minute, or with more room. |
