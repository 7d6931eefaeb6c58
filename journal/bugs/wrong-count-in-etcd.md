# A wrong count in one etcd database spoiled that member's log after a power cut

- **Found by** A review of the known limits (by a model).
- **How it showed.** With its last revision or its applied index changed, a member resumed and then gave other positions than
  its fellows. The node that read from it hung.
- **Cause.** Neither number has a checksum, and with no majority running a member resumes from its own disk.
- **Fix.** Before it does, the revision is compared with its copy, and the last value with the one that the write-ahead log
  has at that index. A member that fails counts as a lost disk.
- **A wrong guess.** An index up to 10,000 past the log's end was first let pass, since etcd may apply an entry just before it
  logs it. But such an entry was committed without that member, so a majority of the others have all that it has, and it can
  safely count as lost. That costs a wait for the operator if another disk is lost in the same power cut.
- **Second fix.** An index that lay before the part of the log that is read passed, and so did one that moved to an equal value. Now
  the log must have every entry after the index, and the database's last 64 values must fit the log there and nowhere else. A
  database that cannot be read counts as lost too.
- **Test.** `tests/cluster/test_etcd_damage.py`.
