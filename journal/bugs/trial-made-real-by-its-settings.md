# A trial that was made real by its settings stayed a trial

- **Found by:** A reading of the operator's tools (by a model).
- **How it showed:** Restoring an earlier backup then dropped its limits and its revocations of gateways.
- **Cause:** Nothing kept a [trial](trial-steals-real-uplinks.md) from being given brokers and alerts afterwards.
- **Fix:** Its node refuses to start with either, and names the two commands that make it real. Taking the mark off
  unasked lost, since a drill with a test's webhook would then pass for the real site. A trial that serves with neither
  cannot be told from a drill, but a later restore does not count it as a witness, and so asks for the changes.
- **Test:** `test_a_trial_alerts_nobody_until_it_is_restored_as_the_real_site` in
  `tests/cluster/test_late_histories.py`.
