# A stopped replica's log was taken for damaged just after a restart

- **Found by** A new test of etcd's files (by a model).
- **How it showed.** `backup` of a stopped site refused, and a recovery passed over the end of the log, if a member had
  started since the last record that etcd's database held.
- **Cause.** A member announces itself in an older form of request, whose fourth field was read as a put.
- **Fix.** Requests with no header are passed over.
- **Test.** `test_a_log_in_which_members_have_announced_themselves_since_its_last_record_is_read` in
  `tests/cluster/test_etcd_damage.py`.
