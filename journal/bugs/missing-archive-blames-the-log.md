# With its archive missing, a single node blamed its log and never tried its spare

- **Found by** An independent test that damaged a single node's files at random (by a model).
- **How it showed.** The node stopped, and advised moving `log.sqlite` away, though that had the only copy of every report since the spare.
- **Cause.** A node with no archive asks for the log's first record, and turns to its spare on hearing that it was trimmed. The read met a damaged later record first.
- **Fix.** A read of a trimmed position says so before it looks at any record.
- **Test.** `test_a_node_with_no_archive_is_sent_to_its_spare_though_a_record_before_that_is_damaged` in `tests/cluster/test_spare.py`.
