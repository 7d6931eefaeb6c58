# The advice to go on from a worker lost reports that a replica had

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Two replicas' disks were lost in a power cut. Following the third's advice lost 33 of 918 acknowledged reports.
- **Cause.** The worker's archive was compared with the replica's archive, though a recovery also takes in the replica's log.
- **Fix.** Each replica says where its log ends. That decides both which replica is named and whether a worker has more.
- **Test.** `test_the_waiting_replicas_name_a_worker_if_it_has_more_than_their_best_log` in `tests/cluster/test_forks.py`.
