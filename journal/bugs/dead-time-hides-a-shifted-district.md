# Among detectors that are often dead, a shifted district can go unnoticed (open)

- **Found by** an independent test of busy sites (by a model), as a fault of [the allowance for dead time](crowd-withdraws-a-right-map.md).
- **How it shows.** 36 arrays are dead for a second after each report, at two or three shots a second. Half of them are shifted by 70 m with no reboot.
  They are usually withdrawn within 20 to 100 s. In one of nine worlds they were still `calibrated` when it ended, after 390 s, and over half of its ellipses missed.
- **Cause.** Such arrays hear only about 56% of the near sounds where the map is right, and 43% after the shift. In the world that we traced, with each of the two ways below, the slump was noticed, but it is answered only as a step of clocks.
  A conflict between the halves reached 6 to 8 nats at most, where 5 bring an examination, so chance decides when it is found.
- **Mended in part.** A report no longer excuses the miss of its own sound. That cured the finder's step of clocks, in a replay and live: 12 m and no twins, against 59 to 63 m and 4 to 5%.
  It cured one of the finder's three shifted worlds, and made one worse.
- **Tried.** One way counted dead misses for cracks, warps and slumps, and excused them only for deafness. The other excused none, as release 0.6.0 does.
  The second cures the finder's worlds, but both are worse on fresh seeds, so neither was kept.
- **Not tried.** A slump that new clocks do not cure could have its weakest conflict examined, whatever its odds.
- **Test.** `test_a_shifted_district_is_noticed_in_two_minutes_among_detectors_that_are_often_dead` in `tests/calibrate/test_checker_in_crowds.py` is expected to fail.
  Six of its first eleven seeds leave some `calibrated` array 35 to 64 m out after two minutes.

Cells give the ellipses that miss, from a minute after the shift.

| World | Every report excuses | Now | Only for deafness | No excuse |
|---|---|---|---|---|
| The finder's seed 5, of 607 shots | 191 | 45 | 16 | 3 |
| Seed 2, of 845 | 92 | 492 | 475 | 0 |
| Seed 6, with 12 arrays shifted, of 802 | 89 | 5 | 155 | 6 |
| Fresh seeds 21 to 26, for two minutes, of 1,592 | not run | 34 | 70 | 208 |
| Shots lost in those | | 14 | 17 | 139 |
| Their mean of median semi-majors | | 20 m | 37 m | 35 m |
