# A member that had been sent SIGSTOP still acknowledged writes

- **Found by** tracing one failure of `test_a_learner_makes_no_majority_until_its_disk_says_that_it_votes` on a loaded machine.
- **How it showed.** At a load of 60 on 32 cores, a member acknowledged a write after 4 of 150 such signals, up to 6 ms later.
- **Cause.** One thread takes the signal, and the others run until that thread gets a core. A node pauses its member while it promotes it, so that
  no majority counts on a disk that is still marked as a learner's. It also does so while it checks the disk before a restart.
- **Fix.** The node waits until the kernel reports that the whole process has stopped. The tests' own pauses do the same.
- **Test.** `test_a_member_that_is_held_still_has_no_running_thread` in `tests/cluster/test_going_on.py`.
