# Another site's disk led the log after a restart of all

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** One replica started with a trial's folder. In 4 of 16 tries the site took in the trial's reports,
  and in 4 it hung.
- **Cause:** Every site begins with the same origin, and disks were compared by their Raft logs before their sites.
- **Fix:** Replicas state their site with their disk. One that differs from a majority counts as empty and starts no
  member. With no such majority all wait. A foreign disk whose archive cannot be read is still not recognised.
- **Test:** `test_no_member_starts_from_another_sites_disk` in `tests/cluster/test_stopped_replicas.py`.
