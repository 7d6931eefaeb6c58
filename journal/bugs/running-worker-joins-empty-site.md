# Empty replicas founded a new site beside a running worker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Once the new log was as long as the old, the worker served the old history followed by part of the new.
- **Cause.** Replicas founded a site without asking the workers, and every site's first log has the same origin.
- **Fix.** They wait while a running worker has a history, and say how to keep it or begin afresh.
- **Left.** A worker that is paused or cut off while they found the site, and is never restarted, is not noticed.
- **Test.** `test_empty_replicas_found_no_site_beside_a_worker_that_has_a_history` in `tests/cluster/test_forks.py`. The next one there, of a worker that could not be asked, is expected to fail.
