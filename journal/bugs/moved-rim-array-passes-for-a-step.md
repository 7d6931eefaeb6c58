# A corner array that was carried outward got a new clock, and kept its old place

- **Found by** an independent test of busy sites (by a model). Release 0.6.0 has it too.
- **How it showed.** One of 36 arrays was carried 80 m outward from a corner, with or without a reboot. It stayed `calibrated` at its old place for up to 11 minutes,
  and often no move was ever listed. The shots' ellipses held.
- **Cause.** From a corner all sounds lie one way, so the move delays them alike. The search for a clock holds the place, and succeeded with seven reports.
  Every later report then matched a sound, so the watch never flagged the array again.
- **Fix.** A clock that was found with the place held has that place checked six reports later, and again until 40 have come (`recheck` in `repair/audit.py`).
  The place is freed, and the array has moved if that gains what any move must, lies over 25 m away, and is sharp.
- **Innocent worlds.** Nine worlds of reboots and steps had 1,959 checks of this kind, with echoes, gusts, flat arrays, mountains, saws, or all shots at one camp on the rim. None found a move.
- **What is left.** The false step stays in `changes`, before the move. An array that reports less often takes longer: one of six small test worlds still had it wrong after 90 s.
  Clocks that are mended together, or from receipts, bring no such check.
- **Test.** `test_a_corner_array_that_is_carried_outward_is_found_moved_though_a_new_clock_fits` in `tests/calibrate/test_moves.py`.

Cells give the seconds for which the array was `calibrated`, over 50 m out and outside its ellipse. A plus means that it still was when the world ended.

| Seed, move | Before | Now |
|---|---|---|
| 2, 80 m | 695 | 113 |
| 2, 80 m with a reboot | 536 | 73 |
| 11, 80 m | 44 | 44 |
| 12, 80 m with a reboot | 413+ | 35 |
| 13, 80 m | 449+ | 105 |
| 14, 60 m with a reboot | 429+ | 88 |
| 15, 150 m | 89 | 89 |
