# A reserve that was lost to damage did not count when it was sent again

- **Found by** An independent test of the store (by a model).
- **How it showed.** After a salvage, a resend and the first token's withdrawal, none of the second token's 100 reports counted.
- **Cause.** Only a sender's first `COPY` row of a report is kept, and that one named the lost reserve. The reverse failed too: a reserve whose row was lost could never count, and made its resend pass for a repeat.
- **Fix.** The salvage keeps a reserve and its row only together.
- **Test.** `test_one_version_of_a_report_counts_whichever_part_was_lost` in `tests/cluster/test_salvage.py`.
