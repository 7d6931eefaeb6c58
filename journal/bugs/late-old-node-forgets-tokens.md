# A node that was off during an upgrade lost reports' tokens

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** A node booted once with 0.3.0 after the others were upgraded. It had no token for 5,309 reports, and
  when it later led, a withdrawal said "done" and retracted nothing.
- **Cause.** Senders were further fields of a record that 0.3.0 reads, and were written once no old node had been heard.
- **Fix.** They go in a kind of record at which an old node stops. See [guarded-records.md](../guarded-records.md). An
  archive that already differs is not mended: empty that node's folder, and it copies another's.
- **Test.** `tests/cluster/test_guarded_writes.py`:
  `test_an_old_node_that_was_off_cannot_read_past_a_report_whose_token_it_would_drop`.
