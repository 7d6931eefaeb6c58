# A backup took replicas that spares had replaced for a majority

- **Found by** An independent test of the backups (by a model).
- **How it showed.** Two of three replicas had died in turn, and spares had their places. A backup of the first exited 0, with 100 of 200 acknowledged reports. A stopped site whose replicas were former spares was refused.
- **Cause.** The majority was counted among the replicas of the settings.
- **Fix.** It is counted among the voters that the newest log on the machine names, by their members' ids. Any later record would be on most of those.
- **Test.** `test_only_the_voters_of_the_newest_log_show_that_a_backup_is_whole` in `tests/cluster/test_stopped_replicas.py`.
