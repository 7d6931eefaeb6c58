# Empty replicas founded a new site beside a running worker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Once the new log was as long as the old, the worker served the old history followed by part of the new.
- **Cause.** Replicas founded a site without asking the workers, and every site's first log has the same origin.
- **Fix.** They wait while a running worker has a history, and say how to keep it or begin afresh.
- **A worker that is paused or cut off** cannot be asked. So the first write to a log also stores a random number, under a key that earlier releases do not read. Every watch and read is checked against it, and a node exits once a majority show another. One member's word is not enough, as its copy may be damaged. With real nodes, the worker was ready with a mixed history before, and now exits at once and at each later start.
- **Not chosen.** A random origin: the founders must agree on it before they start, and earlier releases refuse a longer one. A check on each write: it would make every put a transaction. So a write that the worker had on its way can land in the new log, unacknowledged. Two logs that earlier releases both founded still look alike.
- **Cost.** One read for each new watch. A worker that runs through a restore exits, where it used to wait for a restart.
- **Test.** `test_empty_replicas_found_no_site_beside_a_worker_that_has_a_history` in `tests/cluster/test_forks.py`. The next one there is of a worker that could not be asked.
