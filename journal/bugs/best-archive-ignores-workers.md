# The waiting replicas named the best replica's archive, though a worker had a later one

- **Found by** A reading of the operator's tools (by a model), and then reproduced.
- **How it showed.** With two disks lost they named n1, whose archive was 5 entries behind a worker's. The recovery would have made the worker set its own aside.
- **Cause.** Only replicas were asked.
- **Fix.** In that state they ask the workers too, and say how to go on from the best one's archive. A worker that is stopped cannot be asked.
- **Test.** `test_the_waiting_replicas_name_a_worker_that_has_the_best_archive` in `tests/cluster/test_forks.py`.
