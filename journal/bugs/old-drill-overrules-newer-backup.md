# A drill's withdrawals, limits and revocations entered a real restore

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Friday's backup was restored on the spare that had held Monday's drill. The drill's withdrawal struck
  out a gateway's real reports.
- **Cause.** Any history that came from a later restore counted as the later word.
- **Fix.** One that began while the backup's own log was still in service never replaced it, and is passed over. Only its
  revocations of viewers and admins stay, as those are cheap to make good. A drill and a real restore of the very same backup
  cannot be told apart from two real restores, so there the drill's word stands, unless it was [given `--trial`](trial-steals-real-uplinks.md).
- **Test.** `test_a_drill_changes_nothing_of_a_later_backup` in `tests/cluster/test_other_machines.py`.
  `test_a_drill_changes_nothing_of_the_backup_that_it_used` is expected to fail.
