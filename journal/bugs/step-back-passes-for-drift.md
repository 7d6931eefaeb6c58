# A step back that passed for drift left a shot outside its bounds (fixed)

- **Found by** `python -m bench.any_order`, seed 7724.
- **How it showed.** All clocks stepped back by 6.7 s just before days of silence. The next shot was dated 6 s early. Its bounds held that at first, but six later lines had bounds that did not.
- **Cause.** Later deliveries were within what drift allows, so they extended the old span. The shot then seemed to have waited in a queue, and was dated by that span's lead.
- **Fix.** A span keeps the longest step back that any of its silences could hide, and `time_latest` allows for it. Prompt reports are not affected. The line's `time` is still 6 s early.
- **Test.** `test_bounds_hold_a_shot_after_a_step_back_that_later_passes_for_drift` in `tests/site/test_time_bounds.py`.
