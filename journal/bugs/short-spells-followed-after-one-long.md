# After one long slow spell, each short one passed for a step

- **Found by** an independent test of new fixes (by a model). It came with the [fix for a slower backhaul](slower-backhaul-moves-time.md), and was in no release.
- **How it showed.** With no heartbeats, a link was 2 s slower for 18 minutes, and then four times for 4 minutes. 489 shots of the short spells were dated 2 s late.
- **Cause.** Clocks that had lately stepped were checked sooner, and the long spell had itself been recorded as two steps.
- **Fix.** Only steps of over 20 s count, which is more than any link's delay. None of those shots is now late.
- **Test.** `test_a_long_slow_spell_does_not_make_the_short_ones_after_it_pass_for_steps` in `tests/calibrate/test_site_time.py`.
