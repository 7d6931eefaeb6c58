# A core that had fallen behind marked an outage late

- **Found by** a reading of the code in an independent test of the core (by a model), which once saw a mark take 32.6 s.
- **How it showed.** After a core had caught up by 30 s, arrays that were cut off got that much longer before they counted as
  unreachable.
- **Cause.** All the time that it made up was taken for time in which the service was down, and so for nobody's silence.
- **Fix.** Only the longest gap between the site's receipts is excused.
- **Test.** `tests/site/test_reachability.py`:
  `test_a_core_that_catches_up_does_not_excuse_the_arrays_that_were_silent_meanwhile`.
