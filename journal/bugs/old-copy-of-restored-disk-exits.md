# A disk that was copied just after a restore made its node exit after a later one

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The node said that its restore had not replaced the others' history. The runbook says that an old copy needs nothing.
- **Cause.** The copy still had the mark of a restore that has not been tried, which must never be dropped unseen.
- **Fix.** Each node says which generations it has taken up. If one has had this one, the restore was carried out, and the mark is dropped. Comparing times lost: a slow clock would then undo a restore.
- **Left.** If every other replica's `set-aside/` has been deleted, the node still exits, and says to move its folder away.
- **Test.** `test_a_copy_of_a_disk_from_just_after_an_earlier_restore_rejoins` in `tests/cluster/test_other_machines.py`.
