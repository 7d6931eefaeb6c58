# Withdrawn reports revived a retired array, and counted in a replay

- **Found by** a reading of the code (by a model).
- **How it showed.** A stolen array that went on reporting could not be kept retired, and `replay` located forged shots from
  an export.
- **Cause.** Neither looked at withdrawals.
- **Fix.** Reports that are withdrawn by array do not end a retirement. A recording's lines that are marked `withdrawn` are
  refused.
- **Test.** `tests/web/test_repeats_and_revocations.py`:
  `test_withdrawn_reports_neither_revive_a_retired_array_nor_reach_a_replay`.
