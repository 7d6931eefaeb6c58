# A slight step just before a silence shifted all the past

- **Found by** `python -m bench.any_order`, seed 9111.
- **How it showed.** All clocks stepped back 1.6 s, with no heartbeats, a minute before twelve quiet days. Of 1,066 shots, 6 were lost, 4 were doubled, and 492 lines were misdated within their bounds.
- **Cause.** Site time was next checked two days later, mostly by the reports of that minute. Their lag was within two days' drift, so every clock was shifted for all its past. Right events were then located again by those clocks.
- **Fix.** The drift that a lag may owe to is counted between the reports of two checks, and not between the checks (`clocks/site_time/timekeeper.py`). The lag is then taken as a step.
- **Test.** `tests/site/test_any_order_step_before_a_silence.py`.

## The shots after the step

No shot was lost then, but 19 lines after the step stayed misdated, one shot was doubled, and one line on the way missed its bounds. World 7332 had one such line.

- **Cause.** The newest epoch had the step, but its clocks were vague about that time. So the past was read by an older epoch's sharper lines, and that epoch had not found the step.
- **Fix.** Such a line is carried across the step that is on record (`site/backfill/past_calibration.py`). That left 6 lines misdated, because a step had been recorded only for clocks that were
  sharp enough to show it alone. A step of site time is now recorded for all of them. Both worlds have no fault left.
- **Tests.** The second in that file, and `tests/site/test_any_order_unmended_worlds.py`.
