# Clock steps in a quiet forest misdated shots

- **Now.** Worlds 12, 51, 129, 5030 and 5037 end right, by [three repairs](../time-as-an-interval.md#solving-a-troubled-stretch-again). In 5, 131, 165, 305 and 432, one to five shots end misdated, within their bounds.
- **Open.** World 426 loses two shots of the 13 s between a reboot to a lower boot and a step. Two shots that reach the arrays together may still swap reports or be taken for one (5, 317, 326, 5009, 5078).
- **Tests.** `tests/site/test_any_order.py`, `tests/site/test_any_order_hard_worlds.py` and `tests/site/test_time_bounds.py`.

## Up to release 0.5.0

- **Found by** the project's test of troubles in any order, `tests/site/test_any_order.py`.
- **How it showed.** 12 of seeds 0 to 39 failed, and 15 of seeds 100 to 139. Each had a step, or a restart with the same boot
  number. Some misdated hundreds of shots. The suite ran two seeds, which had been chosen because they passed.
- **Causes and fixes.** `../lone-sounds.md` has the design.

  | Seeds | Cause | Fix |
  |---|---|---|
  | 5, 9, 31, 56 | A step was taken for drift, which moved the clock's whole past. | A receipt moves a line only within its error, and a crystal's rate is bounded. The shot's own receipts show the step. |
  | 5, 31, 56 | A restart forgot the radio's delays, and a quiet site never learned them again. | They are stored with each epoch. |
  | 4, 10, 13, 25, 34, 37 | A step was mended as a shift of the site's time, or never, for want of company. A stand-in ran on through it. | A lag that has a start is a step. So is a lone, lasting leap. Stand-ins end at steps. |
  | 27, 68 | A later clock took over reports from before an unnoticed step. | Reports that came live are pinned to their receipts. |
  | 44, 93, 141 | A step was dated wrongly in a sparse backlog. | The array's last live delivery bounds it, and so do the arrays that had no backlog. |
  | 45 | The end of a backlog taught the radio a delay. An old row hid how far out newly linked clocks were. | Neither is read for that. |
  | 62 | A lower boot that then stepped back was never taken for the present one. | Its lead may fall. |
  | 9, 217 | Reports that had outlived their clocks were taken for a past run, and dated afresh. | Only those of the last 30 days are. An old epoch's clock is no longer hidden by one that has since gone back to 1970. |
  | 213 | Three clocks that counted from 1970 passed for set ones, which also hid their reboot. | No run is dated 30 days before its bounds end. |
  | 11, 17, 43 | Clocks stayed a fraction of a second apart, so a shot stood twice. | A sweep merges copies. |

- **Result.** Seeds 0 to 39: 5 and 12 fail, and 18 does on some commits. Seeds 100 to 139, which had not been looked at: 3 failed. One of those was then fixed.
  Seeds 200 to 239, likewise: 2 failed, and both were then fixed. Of 240 to 249, 242 fails, and was not traced.
  One of those 90 had 146 shots doubled.
- **Since lateness is no longer taken for a step** (`queued-shot-dated-by-its-receipt.md`), at 7080a3e: of seeds 0 to 39, 5 and 12 fail.
  Of 100 to 139, 102, 120, 129, 131 and 135 do. That is 7 of 80, and none has over four shots misdated. 120 (one doubled) and 129 (three misdated)
  passed before that change, and are its price. 135 failed before it too. Those three were not traced, and seeds from 200 on were not run again,
  but for 213 and 217.
- **Traced since.** 102, 120, 135 and 242 pass, by the fixes of `sweep-leaves-a-third-event.md`, `shot-taken-for-an-aircraft.md` and
  `step-passes-for-drift-after-silence.md`. Of the fresh seeds 300 to 339, five failed. Two of those were then fixed: see `older-line-from-across-a-step.md`
  and `step-in-an-outage-voids-a-stand-in.md`. Of 400 to 439, five failed; 419 was then fixed, and 426 now loses two shots where it misdated 14.
- **Open.** Each costs a few shots.

  | Seeds | Cause | Tried |
  |---|---|---|
  | 305 | All clocks step back by just under 4 s, in an outage, with no heartbeats. All 484 later shots were 4 s early, until the fixes in `slower-backhaul-moves-time.md`. Six are still misdated and four doubled, in the 4 s that the clocks showed twice: the order of delivery chooses the clock there, and the radio has shuffled it. | Remembering how far times went back in the backlog. Only 2 of 48 arrays then proved the step. |
  | 129, 165 | All clocks step within two minutes of a reboot. The shots before it seem to have come over a slow link, and are dated by the later clock. | |
  | 12 | Two steps within seconds, with a shot between them. Its reports are late alike by 10 s, and it is not alone, so not all are pinned. | |
  | 5 | A step back of all a shot's arrays looks like a queue. Weeks later a sweep finds such shots, by clocks that were taken to run straight through the step. | Bounding the rate's error: five are misdated, where three were. |
  | 131 | A short backlog, late by less than its clocks may have drifted in days, sets those clocks. | |
  | 432 | Arrays step, deliver nothing live, and reboot. | |
  | 411 | A slight step splits a shot. Another shot, a second earlier, keeps its copies from being merged. | |
  | 437 | Weeks later its clocks are unsure by 35 s so far back, and a good event is retracted as misread. Not traced further. | |
  | 5, 317, 326 | Two shots reach the arrays within a few hundredths of a second. They swap reports, or are taken for one. That needs no step. | |

  A step of 0.6 s can also be absorbed into the lines, so that no sweep comes to merge the copies (51). The step back that looks like a queue is the case of
  `test_the_first_sound_after_a_step_is_read_rightly_and_so_is_the_past` that is expected to fail.
- **Tests.** `tests/calibrate/test_lone_sounds.py`, `tests/calibrate/test_clock_runs.py`, `tests/site/test_copies.py`. The property test runs
  its first eight seeds, and 12, 102, 129, 213, 217 and 305. Those that fail are marked as expected to.
