# A small single node would not start with one old segment lost

- **Found by** An independent test of the backups (by a model).
- **How it showed.** A segment of three days before was past rebuilding. The node exited and asked for a restore, where a larger one would have gone on.
- **Cause.** The check at the start reads every segment of a small archive, and took any damage for a reason to stop.
- **Fix.** At the start, an older segment that is lost is a fault, and the node serves.
- **Left.** The node still stops if a worker needs that segment, as for reports that it has yet to judge. The workers would have to pass over a lost segment, and say what their results lack. `test_a_single_node_goes_on_though_a_lost_segment_has_reports_that_it_has_yet_to_judge` shows it.
- **Test.** `test_a_single_node_starts_past_a_lost_segment_and_rebuilds_an_archive_that_is_deleted_under_it` in `tests/cluster/test_spare.py`.
