# A backup of a ready node lacked acknowledged reports

- **Found by:** An independent test of history under faults (by a model).
- **How it showed:** With the archive's writes stalled for 4.5 s, half the reports and a token were missing.
- **Cause:** The command slept for a second and then copied.
- **Fix:** It asks the node to pass the barrier and store everything, and refuses if it cannot.
- **Test:** `test_a_backup_waits_for_the_archive_to_catch_up` in `tests/cluster/test_backups.py`.
