# Another program's key in the folder of keys stopped a restore

- **Found by** An independent test of the fixes to backups (by a model).
- **How it showed.** With a bucket's key kept as `keys/backups.key`, a restore from the store was refused, though the node's own key was there.
- **Cause.** Every `*.key` file was tried, and one that `init` had not made was an error. A damaged certificate stopped a backup in the same way.
- **Fix.** Such files are passed over. The command still names any secret that no key has opened.
- **Test.** `test_other_files_among_the_keys_are_passed_over` in `tests/cluster/test_backup_secrets.py`.
