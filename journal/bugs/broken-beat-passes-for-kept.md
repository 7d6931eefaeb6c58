# A step that broke the heartbeats' period passed for a slow link

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a slower backhaul](slower-backhaul-moves-time.md), and was in no release.
- **How it showed.** All clocks stepped back 2 s in an outage, and the next shot came two minutes after it. 872 of 1,079 shots stayed 2 s early.
- **Cause.** The lag was dated by its first late sound, and the heartbeats had been even again since before that.
- **Fix.** They must have been even since the last sound without the lag. None of those shots is now early.
- **Test.** `test_a_step_that_broke_the_beat_in_a_silence_is_mended_from_its_start` in `tests/calibrate/test_site_time.py`.
