# The rule for a crashing worker missed its first crash

- **Found by:** A model that compared the project with public reports of other software.
- **How it showed:** `SoundfixWorkerCrashing` fired at the third crash, and not at the second.
- **Cause:** The series was made at its first step, which Prometheus's `increase` cannot see.
- **Fix:** The counters of restarts, refusals, alerts and uplinks begin at 0.
- **Test:** `test_a_counter_that_a_rule_watches_is_there_before_its_first_step` in `tests/cli/test_deployment_files.py`.
