# A trial whose nodes were written by hand got its tools back

- **Found by** An independent test of the fixes to restores (by a model).
- **How it showed.** `up` added again the alerts that had been taken out.
- **Cause.** A second copy of the restored settings still waited, unedited.
- **Fix.** The settings file is the only copy.
- **Test.** `test_a_trial_whose_nodes_are_written_by_hand_does_not_get_the_broker_back` in
  `tests/cluster/test_other_machines.py`.
