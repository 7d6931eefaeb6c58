# While the log was slow, a backlog got live batches refused

- **Found by** an independent test of the cluster (by a model). It came with the [refusal by load](r57-overload-collapses-the-site.md), and was in no release.
- **How it showed.** A gateway's live batches got 429 while another sent a backlog in requests of up to 1,000 lines. The same test saw one live batch of 464 refused with
  only a slow log, and backlogs refused for 20 s after most workers had stopped.
- **Cause.** Requests shared room by their number of lines, which is all that is known before parsing, so a backlog's took the room of a busy gateway's.
  A slow log keeps even ordinary traffic in hand for longer than the least room allowed. And a node that had stopped counted as one that was behind.
- **Fix.** A request of up to 1,000 lines takes room only once it is parsed, and then as live or as a backlog. Live reports are always let in at 300 a second, more than
  Fernmoor's peak. A silent node counts as behind only if its last beat was late, or the log needs it. Holding a backlog back no longer shows as overload.
- **Cost.** An overloaded node may parse a backlog's request of up to 1,000 lines and then refuse it.
- **Test.** In `tests/cluster/test_overload.py`, from `test_while_the_log_is_slow_a_backlog_is_held_back_and_live_batches_are_not` to `test_a_backlog_waits_for_workers_that_are_behind`.
