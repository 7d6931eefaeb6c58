# A step in an outage moved all that a stand-in had dated

- **Found by** the project's test of troubles in any order (seed 329).
- **How it showed.** Arrays rebooted, and had stand-in clocks for two quiet days. Half of them then stepped 474 s forward during a minute's outage.
  43 shots from before the step stood twice, once 474 s early.
- **Cause.** The backlog's first delivery left a steady lead, which marks a step. Its next ones rose further as it drained, and each cleared that mark.
  The stand-in then seemed to have rested on a backlog. It was dropped, and the next one covered the whole boot.
- **Fix.** The mark lasts until a lead is steady again, and no stand-in is dropped meanwhile.
- **Test.** `test_a_step_in_an_outage_ends_a_stand_in_and_leaves_its_past` in `tests/calibrate/test_long_silences.py`.
