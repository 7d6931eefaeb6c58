# `init` left out the files that the settings name

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** A machine's folder named a certificate and a key that it did not have.
- **Cause:** Only keys and `restored/` were copied.
- **Fix:** `init` copies every named file inside the site's folder, and a backup carries the HTTPS files.
- **Test:** `test_a_rebuilt_machine_gets_the_files_that_its_settings_name` in `tests/cluster/test_backups.py`.
