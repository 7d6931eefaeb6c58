# A wrong clock let a restore overrule later history, or put cursors back

- **Found by** A reading of the operator's tools (by a model).
- **How it showed.** A restore by a fast clock that was abandoned outranked what the site served within that error. A
  recovery by a slow clock jumped by a year's margin, which a later restore elsewhere fell short of.
- **Cause.** The command's time, and the jump, were one machine's wall clock.
- **Fix.** The command's age is measured by the machine's uptime, and laid against the middle of the replicas' clocks. After
  a reboot its age is unknown, so the nodes wait for the operator unless it knew of all that they served. The jump [passes
  every replica's counters](stale-replica-revives-token.md). `recover` and old backups refuse a clock that is provably slow.
- **What cannot be known.** If no disk of a restored history survives, a second restore of the same backup has the same inputs whether or
  not the first took place, but for the clock. No rule can then be sure to jump further, so both clocks must be right to
  within the time between them.
- **Second fix.** What can be had is that the lost history's cursors are refused. They were reused wherever the clock did not set the jump, as when
  it was behind the backup: two restores then began at the very same cursor. Such a jump is now drawn at random, from at least 720 million
  places. Where the clock sets it, its microseconds do the same, unless two clocks agree to within a second for each million lines.
- **Third fix.** The operator has what the disks lack. A real restore with no surviving archive already refuses until it is told what changed since the
  backup, and an earlier restore is now among the things that it asks for. One cursor of the lost history bounds all three counters, since a restore raises them
  by one span of time. `test_counters_pass_those_of_a_lost_history_that_a_fast_clock_began` replaces a test that expected the jump with no such word.
- **An option that lost.** An id of the history inside each cursor would be exact. But clients compare cursors as integers, event ids are made of them, and
  below 2^53 there is no room for an id beside a part that rises with time.
- **Test.** `test_a_fast_clock_does_not_let_a_restore_overrule_what_was_served_after_it` and
  `test_counters_pass_those_of_the_other_machines_whatever_the_clocks_were` in `tests/cluster/test_other_machines.py`.
  `test_two_restores_by_a_clock_that_is_before_the_backup_share_no_cursor` and the test before it are there too.
