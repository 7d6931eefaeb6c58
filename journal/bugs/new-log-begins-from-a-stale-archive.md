# A new log began from a stale archive

- **Found by** An independent test of faults (by a model).
- **How it showed.** A replica's own process hung while its member voted on. Later it was the last voter, and `recover --without` lost 500 of 700 acknowledged reports, with no call for `--accept-loss`.
- **Cause.** Its log was the newest, but had been trimmed past its archive. The command compared only the logs' ends, and the node then passed over the log that it could not apply.
- **Fix.** A replica says whether its log can be read on from its archive. If not, it copies a later archive before it begins. Both `--without` and `--from-archive` refuse a gap that is left, unless the loss is accepted. See [the design](../proving-a-copy.md).
- **Left.** If the source's member was running, its gap shows only at the first try, so the command takes 30 s longer.
- **Test.** `test_a_last_voter_whose_log_has_moved_on_from_its_archive_copies_a_later_one_first` in `tests/cluster/test_one_command.py`, and `test_a_log_begins_from_an_archive_that_the_old_one_has_moved_on_from_only_if_loss_is_accepted` in `tests/cluster/test_stopped_replicas.py`.
