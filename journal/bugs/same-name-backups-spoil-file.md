# Two backups or exports to one name shared a draft

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** One command's unfinished draft could be put in place by the other.
- **Cause.** The draft's name followed from the destination, and nothing held it.
- **Fix.** The draft is locked. A second export waits, and a second backup waits and is then refused.
- **Test.** `test_two_exports_to_one_file_are_each_whole` and `test_of_two_backups_to_one_file_the_second_is_refused` in
  `tests/cluster/test_other_machines.py`.
