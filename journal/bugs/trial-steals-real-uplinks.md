# A trial could not be kept from the real broker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The manual said to take the broker out of the trial's settings, but there were none until `up` had
  started it. It took over the real node's MQTT session, and uplinks with it.
- **Cause.** The restored settings waited in a binary file.
- **Fix.** `restore` writes them to `soundfix.toml` at once and says what to take out, and `up` or `init` keeps the edits. A
  client id of its own lost: a real restore needs the session in which the broker has kept the outage's uplinks.
- **Test.** `test_a_trial_can_be_kept_from_the_broker_before_it_first_starts` in `tests/cluster/test_other_machines.py`.
- **Second fix.** A trial whose operator skipped that step still took the uplinks, since its command was that of a real restore. If the backup
  has a broker or tools, `restore` now changes nothing until it is given `--real` or `--trial`, and prints both commands. A trial gets neither, and is
  refused in a folder that has either. This breaks the restore in 0.4.0's manual. These were reasoned, and not built:
  - Leaving them out by default makes a real restore alert nobody.
  - Asking the old addresses misses a trial that reaches the broker but not the nodes, and a site that listens on loopback.
  - Yielding when another client takes the session would also make a real restore yield to an old machine that comes back.
- **A trial's changes.** `--trial` also marks the history, in a setting that every copy of it has, and `--real` takes the mark off. A real restore of the same
  backup then leaves out the trial's limits, withdrawals and retirements. The rule that goes by when a copy began stays, for copies with no mark.
- **Third fix.** A backup with no broker and no tools needed neither option, so a trial of it had no mark. Every restore now needs one
  (`test_a_drill_changes_nothing_of_the_backup_that_it_used`).
- **Left.** A trial that is turned into the real
  site by editing its settings keeps the mark, so a restore of a backup from before it would leave out its limits and its revocations of gateways.
- **Tests.** `test_a_restore_changes_nothing_until_it_is_told_whether_it_is_a_trial` in `tests/cluster/test_backups.py`, and
  `test_only_a_real_restore_s_changes_enter_another_of_the_same_backup` in `tests/cluster/test_other_machines.py`.
