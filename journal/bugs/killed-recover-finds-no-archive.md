# A recovery that was killed said, when run again, that there is no archive

- **Found by** an independent test of outages (by a model).
- **How it showed.** After a kill between moving the old archive out and the new one in, `recover --from-archive` said that the last archive was gone.
- **Cause.** It looked for the file before it locked the folder, and only the lock finishes such a move.
- **Fix.** It looks after taking the lock.
- **Test.** `tests/cluster/test_repeated_recovery.py`.
