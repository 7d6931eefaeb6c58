# What a volley left over became a lasting source, and cost a shot its event

- **Found by:** `bench.quiet_conditions`, condition `fair`, seed 2. Commit e31821f5 had the same fault, but took the reports in another order.
- **How it showed:** A volley's `delayed` line turned into a `lasting` line of kind `gunshot`, which mixed four shots. One of those never got its own event.
- **Cause:** A second look took some reports from the `delayed` event, and the arbiter had the rest located again. `site/feed/refit.py` was asked for a bang, but returned the largest proposal of any sort.
- **Fix:** A refit of a bang never returns a run of shots. That world now has all 32 shots located, and no ghost.
- **Test:** `test_what_a_first_volley_leaves_over_makes_no_run`.

## Open: a second look makes such a run itself

In `dropped-blasts` seed 2, no bang of the same volley is sure enough for four of its seven shots. Hours later a second look finds two `lasting` lines of kind `gunshot` in their reports, which the bench counts as ghosts.
They were not suppressed, since those shots have no other line of their own. It is an expected failure in `tests/site/test_first_shower.py`.
Of the misses in seed 3, three are lines of one shot that kept three cracks. The other five have no cracks, and lie about 25 m out. Four new worlds miss 1.3% of their ellipses, and have no ghost.

The [rule that was tried against birds](birds-make-a-vague-run.md) would not help here. Both runs have the usual loudness, and no far array is reporting, just as with a real engine. No other fix was tried.

**Since.** A run of shots says `may_be: several`, and the test asks for that. See [what else a line may be](../what-else-a-line-may-be.md).
