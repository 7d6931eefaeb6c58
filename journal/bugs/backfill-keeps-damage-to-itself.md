# The backfill met a damaged block and told no one

- **Found by** an independent test of disks and clocks (by a model).
- **How it showed.** None of 20 shots was located, with two sound copies at hand.
- **Cause.** The backfill takes any failure of a job for a harmful report. A node that met damage while copying its archive
  for another ignored it too.
- **Fix.** Damage that a job meets ends the core, as its own would, so the node copies another's archive. A sender that meets
  damage notes it, and replaces its archive once some node has a sound one.
- **Test.** `test_damage_that_the_backfill_meets_reaches_the_core_and_other_errors_do_not`.
