# After a power cut a rifle shot stood twice

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** A quiet site's arrays all reboot. Rifle shots with cracks, and an echo at one array in four, follow 6 to 10 minutes later.
  7 of 72 were doubled, two as second incidents, one 820 m out. With no reboots 0 of 48 were, and in release 0.4.0 3 of 72.
- **Cause.** The arrays have stand-in clocks, good to 0.08 s, and headings that are doubted by 20 degrees. A crack or an echo then fits as well as a blast.
  The reports that the shot leaves over fit a second event, 0 to 2 s and up to 670 m away, whose wide ellipse meets the shot's.
  `site/copies.py` did not merge events that share an array, and did not run at all if the sweep had found no sound.
- **Fix.** After every sweep, the smaller of two events within 2 s is merged into the larger if its clocks were vague, their own ellipses meet,
  under 40% of their arrays have two reports from that way, and at most one other event is within 1 km and 6 s. Two real shots give nearly every array two.
- **Result.** In eight worlds of 48 shots, 24 were doubled and now none is. In four worlds of 48 real pairs of shots, 0.2 to 1.8 s and 0 to 600 m apart,
  7 pairs ended with one event and 15 with over two; now 5 and 10.
- **Cost.** The second event stands until the sweep, about 20 s, so it can still raise an alert that is then retracted. A real shot that few arrays
  hear, within 2 s of another and while the clocks are vague, can be merged into it: two of those five pairs were new.
- **Tests.** `tests/site/test_rifles_after_a_power_cut.py`, and `test_two_shots_stay_two_while_clocks_are_vague` in `tests/site/test_copies.py`.
