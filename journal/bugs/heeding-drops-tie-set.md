# A restore on a replica that had missed the last ties dropped that set

- **Found by** An independent test of the fixes to restores (by a model).
- **How it showed.** Its version went to the backup's ties.
- **Cause.** The command had taken that version, and only higher ones were kept from the other machines.
- **Fix.** Another set of the same version, from the backup's own log, takes it back.
- **Test.** `test_a_set_of_ties_that_only_another_machine_has_keeps_its_version` in `tests/cluster/test_other_machines.py`.
