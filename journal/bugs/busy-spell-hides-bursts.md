# After a busy spell, a shot that could not be located got no line at all

- **Found by** tracing the one lost shot of 576 in `tests/site/test_rifles_after_a_power_cut.py`.
- **How it showed.** Nine arrays reported a shot at the site's edge, just after a power cut. It could not be located, and it got no `delayed` line either.
- **Cause.** While a site is too busy for bursts, its detections are dropped unexamined. They were all counted as strays, and that count fades over six hours.
  Three hours after 200 s of traffic, nine hearers still passed for chance.
- **Fix.** The detections of a busy spell teach no rate of strays. The last half minute still shows rain.
- **Test.** `test_a_busy_spell_does_not_hide_a_later_shot` in `tests/site/test_unplaced.py`.
