# Withdrawn reports ended a retirement that came before their `since`

- **Found by** an independent test of the core (by a model).
- **How it showed.** An array was retired, later stolen, and withdrawn from the theft on. Its withdrawn reports put it back
  in service.
- **Cause.** `since` stood in for the time of its last report that counts.
- **Fix.** The ledger notes when a retired array first reports again (`return/ARRAY`). If withdrawals cover the time from
  then to its last report, it stays retired. Searching the archive instead would make a withdrawal wait for months of reports
  to be read. An array that returned under an earlier release, or whose withdrawals leave a gap, counts as back until it is
  retired again.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_a_retired_array_is_back_only_by_a_report_that_is_not_withdrawn`.
