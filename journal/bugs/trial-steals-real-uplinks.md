# A trial could not be kept from the real broker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The manual said to take the broker out of the trial's settings, but there were none until `up` had
  started it. It took over the real node's MQTT session, and uplinks with it.
- **Cause.** The restored settings waited in a binary file.
- **Fix.** `restore` writes them to `soundfix.toml` at once and says what to take out, and `up` or `init` keeps the edits. A
  client id of its own lost: a real restore needs the session in which the broker has kept the outage's uplinks.
- **Test.** `test_a_trial_can_be_kept_from_the_broker_before_it_first_starts` in `tests/cluster/test_other_machines.py`.
- **Still open.** A trial whose operator skips that step takes the uplinks. The command, the backup and the folder are the same as
  for a real restore, which must have the broker and the alerts. `test_a_trial_whose_settings_are_left_as_they_are_takes_no_uplinks`
  is expected to fail. These were reasoned, and not built:
  - Leaving them out by default makes a real restore alert nobody.
  - Asking the old addresses misses a trial that reaches the broker but not the nodes, and a site that listens on loopback.
  - Yielding when another client takes the session would also make a real restore yield to an old machine that comes back.
  - Refusing until the operator says which it is would work, but breaks the restore that 0.4.0's manual gives.
