# Arrays that were carried off and rebooted put shots at their old site

- **Found by** an independent test of the answers (by a model), with true clocks and a survey. It needs neither.
- **How it showed.** 30 arrays of a quiet, tied site were switched off, carried 3 km and switched on. Of 16 shots, 12 to 14 were published at the old site
  if the grid was laid out in the same order, and 2 to 5 if it was shuffled or only half was moved.
- **Cause.** A rebooted array gets a stand-in clock at its old place, and a heading that is doubted by 20°. With such errors some of a shot's hearers always fit
  somewhere, and on a like grid most of their times do. The odds counted the reports that fit, and nothing counted those that pointed elsewhere.
- **Fix.** `locate/associate/receipt_clocks.py`: a fix that rests on such arrays needs about three that point at it for each that reported then and does not. It keeps no state, so it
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

## Adding the evidence up

The rest were worse than they seemed: a quiet site needs about a hundred shots to be placed again, and each had its chance.

- **Fix.** `validate/bearings.py` places the sounds of arrays with stand-ins by their times alone, and keeps for each array the log-likelihood ratio that its bearings
  point at them. Where that is against, the stand-ins are left out of the epoch. One shot with seven hearers that bears them out brings them back, and the backfill locates what is owed.
- **Why silence is still no evidence.** Only a sound that is located counts, and only reports that are 4 s from their array's others and less than 45° steep.
  That leaves out rain, saws, thunder and busy sites, which were why the second option above lost.

| | Before | After |
|---|---|---|
| Replays of 30 arrays carried 3 km, 60 shots each, seeds 1 to 5: shots with a line at the old site | 7, 1, 3, 0, 5 | none |
| `grove` after a power cut, one sound in 20 kept, plain and with nine effects, from rain and rifles to thunder: sounds that counted against the arrays | | 0 of 702; the lowest was 0.9 nats in favour, and -4 withholds |

- **Wrong guess.** Judging each array by its own evidence left a few with stand-ins, and no neighbours to dissent. An array now goes with the nearest that is decided.
- **Second wrong guess.** That any sound which the calibrator trusts may count against its arrays. By rough times alone, false reports meet at odds of up to 8.4 every few hours, and
  point anywhere. An existing test lost all its stand-ins so. A sound now counts against them only by what its odds exceed 8; real ones have a median of 10 to 14.
- **Cost.** One more matching of the lone reports, while stand-ins last. Arrays that are hung back facing any way locate nothing until their clocks are found.
- **Left open then.** A shot that comes before the calibrator has judged any, usually the first, still has its chance, of 1 in 20 to 50. So have shots with under six hearers, which times alone seldom place.
  Saws and engines are stopped only once a shot has been judged. One line that began with three reports grew to 14 and was not retracted; why was not found.
- **Tests.** `tests/calibrate/test_reboots.py`. Without the first fix 40 of 60 shots get a line. `test_not_one_shot_in_a_thousand_is_put_at_the_old_site` asks it of the locator alone.

## Closed

[what-a-reboot-did.md](../what-a-reboot-did.md) replaces the second mechanism. Arrays that face any way now locate every shot, after two to six have shown the layout. A first line must
prove itself by its bearings, and none of 7,000 shots is put at the old site. `test_not_one_shot_in_a_thousand_is_put_at_the_old_site` passes; see also `tests/site/test_after_a_reboot.py`.
