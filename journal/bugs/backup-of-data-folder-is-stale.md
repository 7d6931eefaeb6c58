# A backup of the folder above a replica's data passed for whole

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** With `--dir` at the parent of a stopped replica's data folder, `backup` wrote 10 of 50 reports and exited 0.
- **Cause.** A folder with no settings was taken for a single node's.
- **Fix.** It is refused if the node has an etcd folder. Any backup of a folder with no settings says that it has none.
- **Test.** `test_the_data_folder_of_a_replica_does_not_pass_for_a_whole_site` in `tests/cluster/test_salvage.py`.
