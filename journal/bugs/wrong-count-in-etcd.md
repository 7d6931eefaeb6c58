# A wrong count in one etcd database spoiled that member's log after a power cut

- **Found by** A review of the known limits (by a model).
- **How it showed.** With its last revision or its applied index changed, a member resumed and then gave other positions than
  its fellows. The node that read from it hung.
- **Cause.** Neither number has a checksum, and with no majority running a member resumes from its own disk.
- **Fix.** Before it does, the revision is compared with its copy, and the last value with the one that the write-ahead log
  has at that index. A member that fails counts as a lost disk. Only what is certain is judged: a first version also judged
  an index past the log's known commit, and took a sound member for damaged when a record had been sent twice. So an index
  that is too high by under 10,000, or lies before the part of the log that is read, still passes.
- **Test.** `tests/cluster/test_etcd_damage.py`.
