# One resent report split the replicas

- **Found by:** An independent test of the log and the archive (by a model).
- **How it showed:** A report that retention had deleted was sent again, to a node that had restarted since. From then
  on the other two nodes dropped all that this one acknowledged: 30 of 86 reports. Nothing showed a fault.
- **Cause:** The ledger took a row for a repeat if it was among its array's last 64 in memory. A restart forgets those,
  which did not matter while the archive had every report. Once one node was a report ahead, the others voided its
  records as drafted on entries that they never had.
- **Fix:** A row is a repeat only if a report from the record's `checked_id` on has its identity. Memory serves only to
  draft records. Entries of format 3 are judged so too, since that is the verdict of the node that acknowledged them.
  Nodes also [compare digests](../digests-of-verdicts.md), which finds and mends a site that is already split.
- **Test:** `tests/store/test_same_verdicts.py`.
