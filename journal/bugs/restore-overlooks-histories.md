# A restore overlooked some histories

- **Found by** A reading of the operator's tools (by a model). Each was then shown by a test.
- **How it showed.** A revocation that only a worker had was undone. After another site's backup had been restored by mistake, the right restore dropped the gateways' tokens issued since its backup. What 0.4.0 had set aside passed for a node's latest history. On a replica's machine, `--dir` at the folder above its data restored into a folder that no node uses.
- **Cause.** Only replicas were asked; new tokens came only from histories that were in place; folders were sorted by name; and a folder with no settings was taken for a new site.
- **Fix.** Running workers are asked too. Device tokens come from what was set aside if nothing in place is newer. Folders are sorted by number. That `--dir` is refused.
- **Left.** A worker that is not running when the replicas start is not waited for, nor is a replica that the operator has gone on `--without`. Their histories are set aside unread.
- **Test.** `test_a_running_worker_tells_a_restore_what_no_replica_knows` in `tests/cluster/test_other_machines.py`, and the last three in `tests/cluster/test_lineage.py`.
