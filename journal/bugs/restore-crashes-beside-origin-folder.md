# `restore` refused a backup that lay beside a folder named `origin`

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** "Is a directory".
- **Cause.** `read_history` read the `origin` file beside a backup, as if that were a node's folder.
- **Fix.** It reads it only beside a node's archive.
- **Test.** `test_a_backup_is_restored_whatever_lies_beside_it` in `tests/cluster/test_other_machines.py`.
