# A stall of the log could leave the leader stuck for good

- **Found by:** An independent test of the core under faults (by a model).
- **How it showed:** On a site with alerts, a stall of the log left the leader holding its seat and publishing nothing.
  It also hung at SIGTERM.
- **Cause:** A courier's write failed just as the courier was cancelled. `asyncio.TaskGroup` then raises the failure and
  drops the cancellation, so the courier tried again for ever. Every other loop round a group had the same fault, and
  `asyncio.wait_for` has one like it in Python 3.11.
- **Fix:** `task_group` in `cluster/tasks.py` puts the cancellation first, and the linter forbids the other two.
  Also, a node stops vouching for a seat 0.25 s after its core has stopped leading, whatever else is slow to end.
- **Option that lost:** Checking `Task.cancelling` in each loop. Python 3.11 leaves that count raised after some plain
  failures, so loops would have ended unasked.
- **Test:** `tests/cluster/test_tasks.py` cancels a loop at each turn of the event loop. The last test of
  `tests/cluster/test_stalls.py` has a duty that is slow to end.
