# What a restore keeps for radios and for rangers' tools

## Held uplinks

A backup carries the uplinks that the log lacked. They were stored once the site served again, with new receipts, so any later revocation, or
withdrawal with no end, took true ones too. Three fixes had each added a case.

A field in the log for a report's first arrival would have cured that, but every reader of receipts takes them to rise. The restore has no such
need, since nothing follows the backup yet. So it appends one record to the backup's log, dated when the backup was taken, before it adds any
later setting. The ledger then judges each token as it stood at that time. The uplinks are still held as well, and are let go once the node finds
their reports stored.

One that a surviving archive shows to have been withdrawn is still stored as withdrawn. With no such archive, a forged uplink that was held at
the backup stands, if the withdrawal begins after it.

## Alerts that were sent after the backup

The records of what tools were told went back with the backup, so later alerts could never be corrected. They now come from the history that was
last in service, on this machine or another replica's. Another machine sends only its newest 4 MB.

An incident that the restored history lacks cannot be kept up to date, so it is taken back. To call it `RETRACTED` would tell a ranger that a real
shot was false, and to leave it would keep the very ghosts that a restore may be meant to remove. So it is called `RECORD LOST`.
