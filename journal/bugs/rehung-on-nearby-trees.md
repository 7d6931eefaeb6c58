# A site that was rehung on nearby trees swung off its ties (fixed; a shared move is covered up to 50 m)

- **Found by** an independent test of the answers (by a model).
- **How it showed.** All 30 arrays were rebooted and rehung facing any way, about 18 m from where they were. The tied map ended up to 82 m out, with ellipses of 23 m.
- **Cause.** A solve holds the old placements, which have the ties, and the new ones. An array that happened to be turned by under 6° kept its placement, so one pose had
  hundreds of reports from both times, and turned the whole new map by its own few degrees. Against that, only pairs of placements under 10 m apart were held together,
  and tightly. Once the map had swung, other pairs lay so close by chance, and made its ellipses small again.
- **Fix.** Where most of a frame's arrays have new placements, each pose keeps only the reports on one side of its reboot (`mapping/build_problem.py`). Pairs up to 80 m apart
  are held together, as loosely as they scatter (`solve/priors.py`).

| Of the last 200 sounds, seeds 1 to 5 | Misses | Median error, m | Median semi-major, m |
|---|---|---|---|
| 0.4.0 | 4, 73, 97, 0, 0 | 15, 8, 17, 13, 6 | 26, 10, 16, 25, 23 |
| Before | 189, 102, 158, 184, 178 | 82, 10, 25, 32, 16 | 23, 11, 16, 8, 7 |
| Looser pairs alone | 146, 89, 176, 197, 181 | 27, 9, 28, 56, 17 | 25, 11, 7, 8, 7 |
| Both | 7, 89, 0, 0, 0 | 5, 9, 2, 4, 5 | 8, 11, 10, 21, 9 |

- **Other seeds.** On 6 to 8, which guided nothing, the misses went from 0, 172 and 71 to 15, 4 and 1.
- **Option that lost.** Ending the map when the linker's differs by more than its own sigmas. Here it differs by 15 m, at sigmas of 3 m. But in `mountains`, where nothing had moved, it differed by 18 m at 5 m,
  and once even won by its sounds' odds.
- **Moves that are all one way** can be shown only by new ties. Until one is taken, the frame is `unconfirmed` and its ellipses are about 55 m, where they were 7 to 22 m.
  An untied frame was at first not widened, but its users know it by where its arrays stood before. Its shared error now also becomes 54 m, until it is tied (`tests/calibrate/test_unseen_moves.py`).
  A new name for the frame would have restated old events into the wrong axes. A site that is cut into districts is not covered. Seed 2 is in `old-ties-hold-rehung-site-too-tightly.md`.
- **Tests.** `tests/calibrate/test_map_evidence.py`: `test_the_map_of_arrays_that_were_rehung_on_nearby_trees_does_not_swing`.
  `test_the_ellipses_of_rehung_arrays_allow_for_all_having_moved_one_way` moves a tied site by 30 m.
- **Open.** A quiet site that is rehung 30 m one way before its first shot is not widened. In one world 28 of 30 ellipses missed, and they shrank to 9 m.
  `tests/calibrate/test_rehung_side.py` has the expected failure.
- **Since closed** for a crew that [reboots arrays in turn](../covering-the-untested.md).
- **A limit** if all are switched on together: [the reports are those of a power cut](../young-maps.md#what-no-answer-can-tell).
