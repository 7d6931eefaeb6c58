# A step in a long backlog was never dated, and its shots stayed doubled

- **Found by** an independent test of busy sites (by a model).
- **How it showed.** At four shots a second, 12 of 36 arrays were cut off for 500 s, and their clocks stepped by 0.45 s.
  146 of 1,967 shots stayed doubled if the step came late in the outage, and 388 if it came early. A step of 3 s left 24
  of 2,188 doubled and 109 misdated. None is doubled or misdated in those three worlds now.
- **Causes and fixes.** There were five.
  1. The checker withdrew clocks that had been mended in the same round, for what the old ones had missed. It now forgets
     those trials if most of the group's clocks are newer than its last check.
  2. A placement ends after 40 reports without a clock. The backlog counted, so unmoved arrays lost their placements in the
     round of the withdrawal, and their steps with them. Now 20 reports must also follow the finding.
  3. The dating heard only the first 400 reports an array. It now hears as many from ten spans of the whole stretch, and
     then spends half of them round the likely cuts. That costs one more pass over such a stretch.
  4. After a step forward, a backlog's last reports are prompt by the old clock for a moment. They passed for live, which
     left the whole backlog out of the stretch. Reports within 4 s of a late queue no longer count as live there.
  5. `resync.py` chose the side that had stepped by the median delay of all reports, a backlog's too. It stepped the 20 live
     arrays of 30 instead. It now uses only prompt reports, each with its own array's step.
- **What was not enough.** Fixes 2 and 3 without the first left 1 and 6 doubles, and two arrays out of use for over a minute.
- **A step older than the reports held.** The calibrator keeps about 1,000 reports an array, so an older step had no sounds to
  be dated by. One that came 110 s into an outage of 1,100 s left 466 of 4,417 shots doubled. The reservoir's landmarks reach
  further back, so those from before the oldest report now score the cuts too. That alone took up to four times the CPU time
  of the recovery, because every report was paired with every sound. They are now paired in blocks, with the same results.
  The table counts the outage's reports that end misdated by over 0.2 s, with 12 of 36 arrays cut off from 150 s.
  Only the calibrator was run, so doubled shots were not counted again. CPU time is for the 150 s after the outage, on a loaded machine.

  | Seed | Step | Outage ends | Reports | Misdated before | After | CPU seconds before, after |
  |---|---|---|---|---|---|---|
  | 1 | 0.45 s at 200 s | 1,350 s | 60,564 | 14,220 | 4,231 | 9, 10 |
  | 71 | 0.45 s at 260 s | 1,350 s | 58,691 | 7,984 | 1,020 | 10, 8 |
  | 72 | -0.8 s at 300 s | 1,400 s | 71,498 | 19,058 | 28 | 13, 14 |
  | 73 | 3 s at 220 s | 1,300 s | 65,754 | 12,210 | 0 | 8, 7 |
  | 74 | 0.45 s at 1,200 s | 1,350 s | 73,872 | 741 | 741 | 8, 9 |
  | 78 | -2 s at 600 s | 1,350 s | 84,836 | 1 | 3 | 17, 23 |
  | 79 | 1 s at 250 s | 2,200 s | 119,333 | 42,500 | 19,793 | 25, 20 |

  In the last world, 9 of those reports now have no clock, against none. Four worlds with no step, or a step just before
  or after the outage, have no misdated report either way.
- **What was left.** The first two are mended now.
  1. The stretch of a step of under a second reaches back over 60 prompt reports. If fewer are held, it begins at the first,
     which comes after the backlog. That array's backlog then stays on the old clock, as in seeds 1, 71 and 74.
  2. With seed 1, a step of 3 s and an outage until 1,100 s, one array's step is left at 1,034 s, and its stretch no longer
     reaches back. That misdates 1,471 of 50,229 reports, with the landmarks or without. A heartbeat at the end of that array's backlog had passed for a live delivery by the old clock.
  3. The landmarks hold only about 3,000 sounds more than ten an array, so a longer outage can outlast them too.
- **Tried for the first.** In `Stretch.of`, `[::-1][_SLIGHT_REPORTS - 1 :][:1]` in place of `[-_SLIGHT_REPORTS:][:1]` keeps the
  backlog in the stretch. Seeds 1, 71 and 74 then have 17, 6 and 4 misdated reports, and the expected failure passes. With a
  step of 0.15 s, reports that are out by over half of it fall from 17,543 to 6,386. It also changes the stretches of quiet
  sites, but the worlds of `test_any_order_*.py` keep their results with it, so it is now in the product.
- **Other worlds.** On a slow radio, a step of 2 s leaves 3 doubled and 5 misdated of 1,993, against 85 and 149. Where all
  arrays are cut off and each steps by its own amount, misses rose from 0 to 4 of 247, and from 0 to 1 of 255. In the first,
  fix 5 chooses a common offset that differs by 16 ms. Recall and ellipses are the same there. An outage alone is unchanged.
- **Test.** `tests/calibrate/test_steps_in_long_backlogs.py` has one for each cause, and an expected failure for the third that is left.
  With both mends, new seeds with steps of 0.45, 2.5 and -0.6 s in outages of about 20 minutes leave 0.2, 1.1 and 0.02% misdated. Seed 79 still leaves 17%.
- **Outages of over half an hour.** The landmarks were only part of the cause. The backlog itself pushed its first reports out of those held, before most of its steps had been found.
  Room is now made for a backlog, and the kept sounds date a step that is older than the landmarks. In a world of 2,500 s with seed 79, 5.7% were misdated before, 1.9% with the room alone, and 0.07% with both.
  The expected failure remains. Its world ends while some backlogs still drain, with 26% misdated for 17% before. A minute later 11% are, since three arrays' steps are never recorded. That was not traced.
- **The cause of that.** A step was found only once its array delivered live again, and four of those backlogs drained for longer than the world lasted. Until then every report after the step was misdated.
  `backlog_steps.py` now sets the newest 100 reports of each draining backlog against the sounds of their time. In that world all 12 steps are found within 20 s of the outage's end, and under 0.5% are misdated after 50 s.
  These are the misdated shares of the reports that had come, in percent, 60 s and 120 s after the outage, on seeds that were not used for tuning. After 300 s both versions have the same, within 0.02.

  | Seed | Step | Reports a second | Before | After |
  |---|---|---|---|---|
  | 401 | 0.45 s | 30 | 33, 4.7 | 0.01, 0.01 |
  | 402 | -0.8 s | 15 | 11, 25 | 1.1, 0.05 |
  | 404 | -2.5 s | 10 | 11, 29 | 0.7, 0 |
  | 409 | 0.25 s | 20 | 22, 0.02 | 0.03, 0.03 |
  | 403, 405, 406, 407 | 3, 1, 0 and 8 s | 10 to 30 | 0 | 0 |
  | 408, live reports first | -1 s | 5 | 1.3, 2.3 | 1.3, 2.3 |

  A step of over 4 s is beyond that search, and still waits for its array's first live delivery.
