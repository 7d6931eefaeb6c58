# A withdrawal that came from another log could skip the backup's own reports

- **Found by** an independent check of the promises (by a model), by reading. It was shown in a test, and not on a running site.
- **Cause.** A withdrawal notes the first report that it can concern. A restore lowered that only to the backup's end, but logs that have forked give one id to different reports.
- **Fix.** A withdrawal from another log is searched for from the first report, unless the backup has it too.
- **Test.** `test_a_withdrawal_from_another_log_reaches_the_reports_that_have_other_ids_here` in `tests/cluster/test_other_machines.py`.
