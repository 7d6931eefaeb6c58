# A backup left out uplinks that had been confirmed

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** With no majority, a node answered ten uplinks with 202 and was stopped. Its backup exited with 0, and
  the restored site had none of them.
- **Cause:** A backup read only the archive and the logs. Such uplinks are in a file of their own.
- **Fix:** The backup first reads that file of every node on its machine, running or not, and carries the uplinks with the
  settings. A restore adds them to its node's file. They state no age, since the two machines' clocks may differ.
- **A fault of the first fix:** The uplinks got receipts past the `until` of a later withdrawal, so a forged shot returned.
  Those that such a withdrawal may have covered are now stored as withdrawn, which can be cancelled. This goes by the
  withdrawals that the restoring machine knows.
- **A fault of the second fix:** An independent test of it (by a model) withdrew two other seconds of the token, and the
  restore then withdrew a true shot without a word. The restore now looks the uplinks up in the archives that survive, and
  keeps those whose receipts no withdrawal covers. It says how many of the rest will be withdrawn, and under which token.
- **Faults of the third fix:** A further independent test (by a model) let the arrays' 8-bit counters wrap, and a later heartbeat
  vouched for a forged detection. The look-up now goes by the report's time too. It also found that a later withdrawal with no
  end covers the new receipts of true uplinks. Those are now stored under a withdrawal of their own, which the restore names
  and an admin can cancel. Keeping them in force needs the log to take old receipts, so that is an expected failure.
- **Also:** `--withdraw-token` refused a token whose only reports in the backup were such uplinks. It now knows their names too.
- **Option that lost:** Refusing. One dead node, or one uplink that waits for a quota, would have stopped every backup.
- **Test:** `tests/cluster/test_backed_up_uplinks.py`.

**Since 0.7.0.** The expected failure is closed: a restore now [gives them the backup's time](../what-a-restore-keeps-for-others.md).
