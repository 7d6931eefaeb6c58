# A restored site acknowledged reports while one disk had the only archive

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** When that disk was lost, so were 500 reports.
- **Cause:** Readiness asked only for a majority of the log, which is no use without the archive that it begins from.
- **Fix:** No service starts until a majority of the replicas have that archive.
- **Test:** `test_losing_most_disks_needs_the_operator_and_begins_a_new_log` in `tests/cluster/test_voter.py`.
