# Cancelling a withdrawal did not bring back the places that it took, nor their sounds

- **Found by** an independent test of field conditions (by a model), soon after 3990a26. No release had it.
- **How it showed.** A day-old site's token was withdrawn from the start, and that was cancelled 15 s later. All 30 arrays stayed `unlinked`,
  200 old sounds stayed retracted, and 12 new shots were not located.
- **Cause.** The placements and their clocks had been deleted, and the calibrator reads back too little to learn them again.
- **Fix.** Heeding a withdrawal always makes an epoch, so the epoch before it shows what was taken. On a cancel, whatever any withdrawal took is put back
  unless it rests on one that is still in force (`cluster/roles/unlearning.py`). If the frame has since changed its axes or its time, the arrays
  that stayed give the change. If none stayed, the old frame comes back whole (`reinstating.py`). The same case now has 30 arrays, 200 sounds and 12 shots.
  An array that has meanwhile been placed again keeps that place. If it is the same one, it gains the clocks of its earlier boots.
- **Open.** If the new place is over 10 m or 6° from the old, the old one does not come back, nor do the sounds that need it. The new one would have to be cut
  short at a moment that nothing shows. That was not tried. Its test is expected to fail.
- **Options that lost.** Going back to the whole earlier epoch would lose every move and reboot since. Waiting before a withdrawal is heeded only moves the problem.
- **Cost.** One more epoch for each withdrawal and each cancel. A cancel searches the epochs once for each withdrawal that the site has had.
- **Tests.** `tests/cluster/test_unlearning.py`.
