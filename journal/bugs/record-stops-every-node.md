# A record whose applying failed stopped every node for good

- **Found by:** A review of the ledger (by a model). No such record is known to come from a real request.
- **How it showed:** In a test with a malformed record, each service failed at it, started again, and failed again.
- **Cause:** Nothing passed a record. Catching the error would not do, since the record may be half applied.
- **Fix:** The node reads its ledger afresh and tries once more. If that fails at the same record, it keeps the entry
  in `set-aside/`, shows a fault, and starts again with that record void. A half-applied ledger is never stored.
- **Why each node decides alone:** A vote through the log would need a reader that looks past the record. The digests
  already do the job: a node that voids what others took hears their beats as it catches up, and is outvoted.
- **Left:** A lack of memory, a disk's error, an entry of an earlier release and a failure outside the ledger void
  nothing, since that record may have been acknowledged.
- **Test:** `tests/cluster/test_void_records.py`.
