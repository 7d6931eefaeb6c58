# Cancelling a withdrawal did not bring back the places that it took

- **Found by** an independent test of new fixes (by a model). No release had it.
- **How it showed.** A day-old site's token was withdrawn from the start, and that was cancelled 15 s later. All 30 arrays
  stayed `unlinked`, 200 old sounds stayed retracted, and 12 new shots were not located.
- **Cause.** [An attempt](r48-place-from-withdrawn-reports.md) deleted placements and clocks, and the calibrator reads back
  too little to learn them again.
- **Fix.** The attempt is undone. Putting the places back from the earlier epoch (a98e519, 752afa5) mended this case, but in
  that of [cancelled-withdrawal-still-bites](cancelled-withdrawal-still-bites.md) 75 of 339 sounds were still lost, against
  none without the attempt.
- **Test.** `tests/cluster/test_unlearning.py`: `test_a_withdrawal_that_is_cancelled_costs_no_place`.
