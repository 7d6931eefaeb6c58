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
- **What is left.** The calibrator keeps about 1,000 reports an array. A step that is older than those has no sounds to
  be dated by. One that came 110 s into an outage of 1,100 s left 466 of 4,417 shots doubled.
- **Tried for that.** The reservoir's landmarks reach further back than the reports, so those from before the oldest report were
  added to the ones that score the cuts. In the expected failure's world, the share of rightly dated reports rose from 72 to 94%
  in the outage's first 250 s, and from 77 to 93% after that. The rest was not traced. No other world was run, so it is not in
  the product. The landmarks hold only about 3,000 sounds more than ten an array, so a longer outage would outlast them too.
- **Other worlds.** On a slow radio, a step of 2 s leaves 3 doubled and 5 misdated of 1,993, against 85 and 149. Where all
  arrays are cut off and each steps by its own amount, misses rose from 0 to 4 of 247, and from 0 to 1 of 255. In the first,
  fix 5 chooses a common offset that differs by 16 ms. Recall and ellipses are the same there. An outage alone is unchanged.
- **Test.** `tests/calibrate/test_steps_in_long_backlogs.py` has one for each cause, and an expected failure for what is left.
