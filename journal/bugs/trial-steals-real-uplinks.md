# A trial could not be kept from the real broker

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The manual said to take the broker out of the trial's settings, but there were none until `up` had
  started it. It took over the real node's MQTT session, and uplinks with it.
- **Cause.** The restored settings waited in a binary file.
- **Fix.** `restore` writes them to `soundfix.toml` at once and says what to take out, and `up` or `init` keeps the edits. A
  client id of its own lost: a real restore needs the session in which the broker has kept the outage's uplinks.
- **Test.** `test_a_trial_can_be_kept_from_the_broker_before_it_first_starts` in `tests/cluster/test_other_machines.py`.
