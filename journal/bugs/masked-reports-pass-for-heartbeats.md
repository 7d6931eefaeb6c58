# After three crashes of the core, a quiet forest was marked `degraded`

- **Found by:** An independent test of disks and machines' clocks (by a model).
- **How it showed:** Arrays that send no heartbeats were unreachable after 15 s of quiet.
- **Cause:** Hidden reports were rewritten as heartbeats, and taught a gap of a second.
- **Fix:** They have no time, and a gap counts only if the array's clock and the receipts agree on it.
- **Test:** `test_reports_that_are_hidden_from_the_locator_do_not_pass_for_heartbeats` in
  `tests/site/test_reachability.py`.
