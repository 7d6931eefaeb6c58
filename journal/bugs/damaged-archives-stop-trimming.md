# With a damaged block on most replicas, the log was never trimmed

- **Found by** An independent test of the core (by a model), by reading. It has been shown only in a test.
- **How it showed.** The nodes serve on if none has a sound copy, and etcd would have grown until the disks were full.
- **Cause.** A damaged archive counted as holding nothing.
- **Fix.** One that is in service counts as far as every node of the site has archived. It must not count further: a node that fell behind could get no copy. So the log still grows while one is also away.
- **Test.** `test_archives_with_damaged_old_blocks_let_go_of_what_every_node_has` in `tests/cluster/test_trimming.py`.
