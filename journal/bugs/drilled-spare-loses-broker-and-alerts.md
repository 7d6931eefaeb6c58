# After a drill, the real restore on the spare had no alerts or broker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The drill had taken them out of its settings, and the real restore did not add them again.
- **Cause.** Any history of the site, a trial's too, made the folder pass for the one that the backup came from.
- **Fix.** Only the backup's own log does, present or set aside.
- **Test.** `test_a_trial_can_be_kept_from_the_broker_before_it_first_starts` in `tests/cluster/test_other_machines.py`.
