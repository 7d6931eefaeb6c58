# A ping that healthchecks.io did not recognise counted as arrived

- **Found by:** A model that compared the project with public reports of other software.
- **How it showed:** With a mistyped or deleted check, neither the monitor nor the site said anything.
- **Cause:** That service answers 200 with the body `OK (not found)`, and only the status was read.
- **Fix:** That body is a failure, and so a problem.
- **Test:** `test_a_node_keeps_calling_and_a_monitor_that_refuses_is_a_problem` in `tests/connectors/test_pings.py`.
