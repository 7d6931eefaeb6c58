# A step in a radio outage doubled the backlog's shots

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Half of the clocks stepped 5 s while the radio was out. 86 of 88 later shots of the backlog stood twice,
  and the steps were dated at the radio's return.
- **Cause.** The old clock was ended at the first live report, so it covered the whole backlog.
- **Fix.** `clocks/repair/dating.py` scores each place in the backlog as the cut between the two clocks.
- **Test.** `tests/calibrate/test_clock_runs.py`: `test_a_step_in_an_outage_is_dated_by_the_backlog`.
