# A trial kept the broker that an earlier restore had left waiting

- **Found by** an independent test of the operator's tools (by a model). It came with [`--trial`](trial-steals-real-uplinks.md), and was in no release.
- **How it showed.** After `--real` into a new folder, and then `--trial` of a backup with no settings, the trial connected to the real broker.
- **Cause.** The refusal looked only at settings that had nodes.
- **Fix.** It looks at the settings file, with nodes or not.
- **Test.** In `tests/cluster/test_other_machines.py`: `test_a_trial_is_refused_where_a_broker_waits_for_the_first_start`.
