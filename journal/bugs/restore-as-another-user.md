# A restore by root left files that the node could not read

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** By reading: all that it writes is for its owner only.
- **Cause:** Nothing compared the user with the folder's owner.
- **Fix:** `restore` and `recover --from-archive` refuse any other user.
- **Test:** `test_no_other_user_writes_a_history_that_the_node_could_not_read` in `tests/cluster/test_lineage.py`.
