# A backup made a starting node exit

- **Found by** an independent check of the promises (by a model). Release 0.4.0's `backup` took no lock.
- **How it showed.** A backup began as the nodes started after a power cut. Three of five exited with "is in use by a running soundfix", and the site stayed down.
- **Cause.** A backup locks the stopped nodes' folders while it reads their logs, and a node tried its lock once.
- **Fix.** A backup's lock is a shared one, and anything else waits for that. A second backup still does not.
- **Cost.** A second node or a command is refused a running node's folder after a second, and no longer at once.
- **Test.** `test_a_node_that_starts_while_a_backup_reads_its_folder_waits` in `tests/cluster/test_backups.py`.
