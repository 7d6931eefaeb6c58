# A full disk gave a traceback and left part of a file

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** `backup` and `restore` ended in SQLite's error.
- **Cause:** Only the first copy was guarded, not the writes after it.
- **Fix:** One block owns the draft from start to end, and turns any such error into a message.
- **Test:** `test_a_full_disk_gets_a_message_and_leaves_no_part_of_a_file` in `tests/cluster/test_restoring.py`.
