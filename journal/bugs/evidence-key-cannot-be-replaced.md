# The key that signs evidence could not be replaced

- **Found by** a reading of the documented limits (by a model).
- **How it showed.** Whoever stole a node or a backup could sign as the site for ever. The steps for replacing the nodes' keys had no test.
- **Cause.** The key was a setting that is written once.
- **Fix.** `soundfix evidence --replace-key` writes a new key, and in the same record a setting that is named after the old public key.
  Such settings are never deleted. A restore takes them from every surviving history, as does a node that comes late, and a key that
  one of them names never signs again. Comparing the key's versions lost, since counts of writes mean nothing between logs. Signing
  the new key with the old one lost too, as the thief can do the same.
- **Left.** With no surviving disk, an earlier backup cannot show that its key was replaced. `restore` says so.
- **Tests.** `tests/cluster/test_stolen_keys.py`.
