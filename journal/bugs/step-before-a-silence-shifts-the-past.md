# A slight step just before a silence shifted all the past (mostly fixed)

- **Found by** `python -m bench.any_order`, seed 9111.
- **How it showed.** All clocks stepped back 1.6 s, with no heartbeats, a minute before twelve quiet days. Of 1,066 shots, 6 were lost, 4 were doubled, and 492 lines were misdated within their bounds.
- **Cause.** Site time was next checked two days later, mostly by the reports of that minute. Their lag was within two days' drift, so every clock was shifted for all its past. Right events were then located again by those clocks.
- **Fix.** The drift that a lag may owe to is counted between the reports of two checks, and not between the checks (`clocks/site_time/timekeeper.py`). The lag is then taken as a step.
- **Test.** `tests/site/test_any_order_step_before_a_silence.py`.
- **Still open.** No shot is lost now, but 19 lines after the step stay misdated, and one shot is doubled. One line on the way misses its bounds, where none did.
