# Restoring a later backup over a served restore of an earlier one dropped its ties and limits

- **Found by** A reading of the operator's tools (by a model), and then reproduced.
- **How it showed.** After the loss of every disk, Monday's backup was restored, ties and a limit were set, and then Tuesday's was restored. Both changes were gone.
- **Cause.** Each history had given the same version to a change of its own, and only higher versions were kept.
- **Fix.** A set of ties that the restored history lacks is kept under a new version. Of two limits with one version, that of the history last in service stands. A limit also has the time at which it was set, so it stands though the backup has more writes of it. Limits that 0.4.0 set have none.
- **Test.** `test_ties_that_two_histories_gave_one_version_are_both_kept` and `test_a_limit_that_was_set_after_a_mistaken_restore_outlasts_the_right_one` in `tests/cluster/test_lineage.py`.
