# Gateways that fell ever further behind cost their arrays their clocks

- **Found by** a run of a province that lost one of six machines, and refused reports from then on. Its map decayed, and the run
  was not kept. This is the same kind of decay on one machine. That it was the province's whole cause is not shown.
- **How it showed.** An uneven site of 300 arrays (seed 9601) was treated as a large map, and its calibrator was restarted. Neither
  rounds that took 40 times as long nor deliveries in bursts did any harm. Then three gateways in five fell behind, by up to 0.6 s each second.
  In 160 s the arrays in use went from 284 to 240, up to 7 had wrong clocks, and 68 steps were recorded where there was none.
- **Cause.** Every late array is a suspect, and its reports vote on a step. Under a right clock, the echoes and the vague onsets of
  saws pile up 0.06 to 0.13 s aside. That pile was set against the votes for the old clocks of those arrays whose receipts showed just that step,
  and there were none. Once the group counted as stepped, every array in it that was seconds late lost its clock.
- **Fix.** A pile must also outnumber its own voters' votes for their old clocks. And a step that is too slight for receipts to show
  convicts no array whose receipts are far from it. The same world then has 278 arrays `calibrated` after 160 s, and none wrong.
- **Cost.** None was found. Five fresh worlds of `steps` and `leap`, and four cases of `bench.clock_steps` (0.1 to 1.5 s, seed 8310), score as before.
- **A second fix.** Piles of 6 to 14 votes at 0.07 to 0.13 s still just outnumbered their voters' old votes, by chance. A step under 0.2 s now needs three times
  those votes, plus three. Seeds 0 to 3, 5 and 6 record no step. Four true steps of 0.1 to 0.2 s (`bench.clock_steps`, 80 arrays, seed 77) are all found; three score as before,
  and one has 0.57% misses for 0.31%. Asking that margin of every step within the radio's spread misdated true steps on a slow radio.

  | The test's world, seeds 0 to 3 | Steps recorded | Arrays left with no clock, of 160 |
  |---|---|---|
  | Before | 21, 41, 31, 20 | 45, 53, 45, 30 |
  | With the first fix | 12, 0, 4, 0 | 0, 0, 0, 0 |

- **Test.** `tests/calibrate/test_growing_backlogs.py`.
