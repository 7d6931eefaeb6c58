# Arrays that were carried off and rebooted put shots at their old site (mostly fixed)

- **Found by** an independent test of the answers (by a model), with true clocks and a survey. It needs neither.
- **How it showed.** 30 arrays of a quiet, tied site were switched off, carried 3 km and switched on. Of 16 shots, 12 to 14 were published at the old site
  if the grid was laid out in the same order, and 2 to 5 if it was shuffled or only half was moved.
- **Cause.** A rebooted array gets a stand-in clock at its old place, and a heading that is doubted by 20°. With such errors some of a shot's hearers always fit
  somewhere, and on a like grid most of their times do. The odds counted the reports that fit, and nothing counted those that pointed elsewhere.
- **Fix.** `locate/stand_ins.py`: a fix that rests on such arrays needs about three that point at it for each that reported then and does not. It keeps no state, so it
  holds for the first shot, in the backfill and in the calibrator's own hearings.

| Shots with a line at the old site, or located where nothing moved | Before | After |
|---|---|---|
| Replays, same order (seeds 1, 2; after: 1, 3, 4, 5) | 26 of 32 | 3 of 64, of which 2 retracted |
| Replays, shuffled or half moved | 13 of 64 | 0 of 112 |
| Stand-ins alone, same order, 300 shots | 148 | 8 |
| Stand-ins alone, power cut, turned by 0° and by 20° | 300, 300 | 299, 300 |
| Their first line, median | 1.06 s | 1.48 s |

- **Cost.** That 0.4 s, while stand-ins last. The shot that is left out stays owed until the clocks are found.
- **Options that lost.** Withholding stand-ins until the calibrator has checked a sound would make the first shot after every power cut late by a round.
  Withdrawing them after a sound that fits nothing lets the first shot through, and rain or thunder would take a right site's stand-ins away.
- **Wrong guess.** The last 8 of 300 looked like unplaced shots passing for a surge of strays. Allowing less for surges changed none of them. In the one that was traced,
  five of seven bearings agreed by chance.
- **Open.** Those. One line in the replays that began with three reports also grew to 14 and was not retracted; why was not found. Saws and engines are not checked so.
- **Tests.** `tests/calibrate/test_reboots.py`. Without the fix 40 of 60 shots get a line. `test_not_one_shot_in_a_thousand_is_put_at_the_old_site` is expected to fail.
