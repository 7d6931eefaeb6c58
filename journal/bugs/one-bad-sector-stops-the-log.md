# One bad sector in a single node's log refused every report for good

- **Found by** An independent test of the backups (by a model).
- **How it showed.** The sector held part of SQLite's list of free pages, and a record that only the spare needed. Every report got 503, also after a restart.
- **Cause.** An append that met damage copied all the kept records to a new file, and that read met the same damage.
- **Fix.** The copy falls back to the records after the spare, and then to those after the archive. A spare that the log has moved on from is made anew.
- **Test.** `test_a_node_goes_on_though_one_patch_takes_the_logs_free_room_and_records_that_the_spare_needs` in `tests/cluster/test_spare.py`.
