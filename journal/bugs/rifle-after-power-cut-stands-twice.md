# After a power cut a rifle shot can stand twice (mostly fixed)

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** A quiet site's arrays all reboot. Rifle shots with cracks, and an echo at one array in four, follow 6 to 10 minutes later.
  7 of 72 were doubled, two as second incidents, one 820 m out. With no reboots 0 of 48 were, and in release 0.4.0 3 of 72.
- **Cause.** The arrays have stand-in clocks, good to 0.08 s, and headings that are doubted by 20 degrees. A crack or an echo then fits as well as a blast.
  The reports that the shot leaves over fit a second event, 0 to 2 s and up to 670 m away, whose wide ellipse meets the shot's.
  `site/backfill/copies.py` does not merge events that share an array, since two shots would look the same.
- **Tried, and undone.** The smaller of two events within 2 s was merged into the larger if its clocks were vague, their own ellipses met,
  under 40% of their arrays had two reports from that way, and at most one other event was within 1 km and 6 s. In eight worlds of 48 shots, 24 doubled shots became none.
  But hours of quiet make clocks as vague, and a faint real shot gives few arrays a second report. Another independent test of field conditions (by a model) fired
  50 pairs from guns 30 m apart, 0.7 to 1.8 s apart, and 7 and 5 real shots were merged away on two seeds. A lost shot is worse than a doubled one.
- **Tried again, and undone too** (58c40a7). It weighed a second shot, at every place, time and loudness near the two events, against echoes and cracks of the larger.
  It uses the gap and the angle between two reports of one array, which need no clock or heading, and which near arrays missed it. The smaller event is merged only if a second shot
  that two arrays heard explains the reports worse. In 26 worlds of 48 rifle shots, 74 extra events became 45, and each of the 29 that were kept was within its semi-major of the muzzle.
  Of 3,480 pairs of real shots, 6,274 shots had an event and none lost it. Those were loud and faint, 0 to 300 m and 0.2 to 2 s apart, after reboots or 5.5 hours of quiet,
  some with directions twice as bad as the site had learned, late onsets, or detectors that stay deaf for up to 0.5 s. These figures are from applying the rule to finished feeds, which also served to choose it.
  Twelve of the worlds were played again with the rule in the core: the same shots had events, and the six with single rifles had as many extra ones as foretold.
- **Why it was undone.** An independent test of new fixes (by a model) lost 4 real shots in about 1,600 pairs that were chosen to be hard, and once saw a right event
  merged into one that was 76 m out. Extra events fell from 25 to 16 in 200 shots, and the number of incidents not at all.
- **Wrong guesses.** With one density for all stray reports, and no account of the near arrays that missed the second shot, real shots and remnants scored alike.
  Asking that three arrays, and two thirds of the event's, heard the second shot removed over half of the extra events, but lost 3 real shots of 4,835, all with deaf detectors.
  The one that was traced had been heard by two arrays, and its event held three reports of the other shot.
- **Fix.** Nothing is merged. A sound whose reports lie beside a larger one's needs bearings that fit closely, and arrays that prove untouched lose most of their doubt
  ([what-a-reboot-did.md](../what-a-reboot-did.md)). In six worlds 22 of 288 shots stood twice, and now 4 do. In three of those the two fixes are nearer than the second one's semi-major.
- **What is left.** Two cracks agree on a place much as a faint shot's blasts do, so an event with two of them often stands. Fitting the bullet, as the locator does, might tell them apart.
- **One incident.** In seeds 1 to 12 of the test, 5 of 576 shots stood twice, each published about 22 s late, and one shot had no event, which was not traced. One of the five
  was a second incident, since it lay 150 m off. `site/feed/grouping.py` now joins two lone, vague shots within 2 s whose ellipses meet. No event is merged, so no real shot can be lost by it.
  Seed 8, the worst, is a test of that, and is expected to fail on the count of events.
- **Marked.** The second event now [says `may_repeat`](../marking-what-may-be-wrong.md). The shot with no event [now gets a `delayed` line](busy-spell-hides-bursts.md).
- **Test.** `tests/site/test_rifles_after_a_power_cut.py`.

## Fitting the bullet

A track whose reports are the [cracks of a larger shot's flight](cracks-on-vague-clocks.md) now gets no line, and nothing is merged. Every shot of seed 8, the worst, stands once, and its test now passes. The other worlds but the first were not played again.
