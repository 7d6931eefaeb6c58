# A congested uplink misdated nearly every shot

- **Found by** an independent test of the calibration's changes (by a model). It was a regression of 58ecfc8, and was never released.
- **How it showed.** The delay of a quiet site's uplink grew to five minutes, and drained again. 33 to 39 of 43 shots were misdated, 9 or 10
  stood twice, and some late lines were not marked `delayed`.
- **Cause.** A long queue keeps a sound's intervals. Each shot that was over 100 s late stepped its arrays' clocks again.
- **Fix.** As in `queued-shot-dated-by-its-receipt.md`. All 43 now stand once, at their times.
- **Test.** `test_a_congested_link_is_no_step` in `tests/calibrate/test_lone_sounds.py`.
