# What a volley left over became a lasting source, and cost a shot its event

- **Found by:** `bench.quiet_conditions`, condition `fair`, seed 2. Commit e31821f5 had the same fault, but took the reports in another order.
- **How it showed:** A volley's `delayed` line turned into a `lasting` line of kind `gunshot`, which mixed four shots. One of those never got its own event.
- **Cause:** A second look took some reports from the `delayed` event, and the arbiter had the rest located again. `site/feed/refit.py` was asked for a bang, but returned the largest proposal of any sort.
- **Fix:** A refit of a bang never returns a run of shots. That world now has all 32 shots located, and no ghost.
- **Test:** `test_what_a_first_volley_leaves_over_makes_no_run`.
