# A replica could not open the secrets of a backup that another node had made

- **Found by** An independent test of the fixes to backups (by a model).
- **How it showed.** On two machines of three, a restore into the machine's own folder lacked the evidence key and the tools' secrets.
- **Cause.** The secrets were encrypted for the certificates on the maker's machine, and `init` gives each machine only its own.
- **Fix.** Each replica of a site with a schedule puts its certificate in the log. It counts only if the site's present authority has signed it, so a stolen key opens nothing that is stored after the keys were replaced. Having `init` copy all the certificates would have left out every site that upgrades.
- **Test.** `test_any_replicas_own_key_opens_a_backup_though_its_maker_has_no_file_of_that_replica` in `tests/cluster/test_stored_backups.py`, and `test_a_key_from_before_the_sites_keys_were_replaced_opens_no_later_backup` in `tests/cluster/test_backup_secrets.py`.
