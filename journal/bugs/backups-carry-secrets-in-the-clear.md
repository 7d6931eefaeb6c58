# Scheduled backups uploaded the site's secrets unencrypted

- **Found by:** A reading of the project's records (by a model).
- **How it showed:** Whoever could read the bucket had the HTTPS key, the tools' secrets and the key that signs evidence.
- **Cause:** A stored backup was the same file as a local one, which only its owner can read.
- **Fix:** The secrets are [encrypted for the site's own keys](../encrypting-backups.md) before the upload, and blanked in the copy of the ledger.
- **Cost:** A restore on a new machine needs `--keys` to have them back. Staging needs room for two copies of `archive.sqlite` for a moment. Backups that 0.8.0 stored still hold the secrets.
- **Tests:** `tests/cluster/test_backup_secrets.py`.
