# Encrypting a stored backup's secrets

A scheduled backup leaves the site by default, with the evidence key, the HTTPS key and the tools' secrets in it. They must be
unreadable to whoever holds only the store. But a site that has burnt down, keys and all, must still get its history back, and a
site that upgrades must be safe with no new step.

| Option | Why it lost |
|---|---|
| Encrypt the whole backup | A lost key would lose history. Equal segments would also have to encrypt alike, for backups to share pieces. |
| Leave the secrets out | The evidence key exists nowhere but in the ledger, so every lost site would lose its signature. |
| A passphrase, or a new key file | Every machine needs it before the first safe backup, and an upgraded site has none. |
| A key in the ledger, which a command shows | It is lost with the ledger unless somebody has run that command. |
| **HPKE for the keys that the site has** | Chosen. |

Every machine already holds the certificate of the site's authority, and its own. So any node can encrypt for the authority's key, which
stays where `init` was run, and for itself. The replicas share their certificates through the log, so that it encrypts for them too. The operator keeps one folder that is needed anyway to add a node. The keys are P-256 keys
that also sign. That is tolerable because ECDSA and HPKE use them in unrelated ways, and the message has its own label.

Replacing the site's keys after a theft has a useful side: the new keys do not open older backups, so restoring one does not bring a stolen
evidence key back.

**What is secret.** The first plan encrypted the files that settings name, and left the settings readable. But a webhook's address or a
monitor's often is the secret, and a tool whose file is missing stops a node from starting. So the tools' and brokers' whole tables are
encrypted. A restore with no key has no such tools, starts, and names each.

**Free space.** Blanking the evidence key's row leaves its bytes in SQLite's free pages, so the file is written anew with `VACUUM INTO`.
A test searches the stored bytes for the key.

**A wrong guess.** A restore was thought to write every setting. It wrote only those that differ from its source as read, and the decrypted
key did not differ, so it was dropped.
