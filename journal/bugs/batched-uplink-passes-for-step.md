# An uplink that sent batches passed for a step

- **Found by** an independent test of the calibration's changes (by a model). It was a regression of 58ecfc8, and was never released.
- **How it showed.** A quiet site's gateway uploaded every five minutes, which was also the heartbeats' period. 9 or 10 of 24 shots were
  misdated, and most arrays ended as `clock_stepped`.
- **Cause.** Each array's heartbeats all waited equally long. Two rules in `clocks/repair/clock_steps.py` took that for a step: one array that is steadily
  over 100 s late, and nearly all arrays steadily over 4 s late, whether alike or not.
- **Fix.** The first rule is gone. The second needs the arrays to be equally late, or a quarter of their runs to have sounds in them.
- **Wrong guess.** That the first rule was the whole cause. Without it, just as many shots were misdated. The second is older, and
  misdated 0 or 1 of these shots before 58ecfc8.
- **Test.** `test_an_uplink_that_sends_batches_is_no_step` in `tests/calibrate/test_lone_sounds.py`.
