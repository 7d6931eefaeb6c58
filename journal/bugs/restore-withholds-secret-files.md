# A rebuilt machine did not get its secret files

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The node would not start, though the backup held the file.
- **Cause:** Files were written only for connectors that the settings lacked.
- **Fix:** Every file that the settings name is put back if it is missing, or named if the backup lacks it.
- **Test:** `test_a_rebuilt_machine_gets_the_files_that_its_settings_name` in `tests/cluster/test_backups.py`.
