# On a clear day, alerts and evidence spoke of a storm

- **Found by** an independent test of the way from real clips to alerts (by a model).
- **How it showed.** With `detect`'s defaults and a sound every 10 s, all 62 alerts said "may be thunder", and the signed evidence said "It was heard in a storm".
- **Cause.** Every `other` report was a sign of a peal, and only located bangs explained signs, for 0.7 s. `detect` reports a shot's ringing and most of a far saw as `other`.
  Bangs that had the doubt explained nothing, so a false storm renewed itself.
- **Fix.** A located shot explains 4 s of reports within 2.5 km, doubted or not, and a run or a saw explains 15 s on either side of each line. What is left is no peal if two of its arrays
  also report a saw, if its hearers stand in one patch, or if its levels fall away from one spot. The caution now says what was heard, and claims no storm.
  The first two changes and the test of levels took the false doubts of `bench.audio.alerts` from 15 of 132 shots to 3. The last three came from applause that six neighbouring arrays heard, which the test of a patch removes.
  On a still night 16 of 55 shots still had the doubt. None has it since the test of levels takes in all the detections of two steps, whatever their labels.
- **What is left.** With no places for the arrays, a bang that cannot be located can still pass for a peal.
- **Tests.** Those of `tests/site/test_doubts.py` that begin `test_nor_is`, and `test_a_storm_is_not_kept_alive_by_the_shots_that_it_has_doubted`.
