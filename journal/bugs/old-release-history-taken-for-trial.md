# A site that 0.3.0 or 0.4.0 had restored was taken for a trial

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** After an upgrade, a restore beside whole disks brought a revoked gateway's token back, and dropped a withdrawal.
- **Cause.** Those releases count generations in seconds, and this one in nanoseconds. Such a history seemed to have begun in 1970, while the backup's still served, as a trial does.
- **Fix.** A generation under 10^12 is read as seconds.
- **Test.** `test_a_site_that_an_earlier_release_restored_is_not_taken_for_a_trial` in `tests/cluster/test_lineage.py`.
