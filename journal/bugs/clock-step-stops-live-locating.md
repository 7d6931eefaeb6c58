# After a step of 20 s nothing was located promptly for ten minutes

- **Found by** an independent test of disks and machine clocks (by a model).
- **How it showed.** All clocks stepped back 20 s in a lull. Every sound then came by the backfill, while the region showed
  as healthy.
- **Cause.** Arrays with the same shift acquitted each other, so their new delay was taken as usual, although the live
  locator cannot use reports that late.
- **Fix.** `clocks/repair/clock_steps.py` no longer lets them, and takes a long delay that stays the same for a step.
- **Test.** `tests/calibrate/test_clock_runs.py`:
  `test_a_step_back_in_a_lull_is_found_although_many_arrays_have_no_place_and_sounds_repeat`.
