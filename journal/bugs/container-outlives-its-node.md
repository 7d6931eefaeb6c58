# Under `deploy/compose.yml`, a node that crashed stayed down

- **Found by:** An independent test of the backups (by a model).
- **How it showed:** Nothing served 60 s after the node was killed, and the container's command ran on.
- **Cause:** The command was `up`, which restarts no node and does not end with one.
- **Fix:** The file runs `init` once, and then `node`. The systemd unit also has `OOMPolicy=continue`, so that a helper
  which is killed for memory does not stop its node.
- **Test:** `test_the_container_of_one_node_ends_with_it_and_then_resumes_the_site` in
  `tests/cli/test_deployment_files.py`.
