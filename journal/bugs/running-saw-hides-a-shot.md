# A shot that was fired while a saw ran got no line

- **Found by:** An independent test of quiet sites (by a model).
- **How it showed:** Seven to eleven arrays reported a shot 60 to 700 m from a running saw, and only the saw got lines.
- **Cause:** There were three, all in `site/bursts/search.py`. The saw's reports outvoted the shot's label and counted as its background.
  In the saw's first 15 s, the saw's own burst took the shot's reports. The search for shots in noise took the saw's reports for a gust.
- **Fix:** The search looks again without the detections that point to where their arrays have twice heard a saw. They go whatever their label,
  so the saw's mislabelled reports cannot make a shot. A saw's burst leaves the shots that come from other directions, and its reports count as no gust.
- **Gain:** All five cases have a line. These are shots during saws with no line, on fresh seeds of the finder's generator. No world gained a false shot.

  | Site | Before | After |
  |---|---|---|
  | Too few ties for a map | 6 of 48 | 2 of 48 |
  | The same, with a tenth of the saw's reports called shots and a tenth of all directions wild | 22 of 48 | 12 of 48 |
  | A new map from ties | 3 of 36 | 3 of 36 |

- **Wrong guess:** That `locate/associate/coincidences.py` vetoes the fix on a map. In the one case that was traced, no track of the shot came to that veto.
- **Open:** Release 0.6.0 located the two cases on a map, and they now get only `delayed` lines. The change that lost them was not sought.
  A shot with few hearers, or from the saw's own direction, can still get no line. About one saw in 40 gets no burst either, and the shot 14 s into one such saw had no line.
- **Tests:** `tests/site/test_shot_beside_saw.py`, with two expected failures.

## What the fix costs

An independent test of it (by a model) played saws to a site with no map, whose detectors call 30% of them shots and whose directions err by 15°. Of 71 saws, 7 got a false
`delayed` gunshot, where 3 did before. In the tests' own such world it is 13 of 40, where it was 5. Mislabelled reports that stray from the saw's direction lose their background.
The fix stays, since a shot with no line is worse than a false one with no position. No cure was tried, and `test_nor_does_one_whose_directions_are_noisy_too` is expected to fail.

**Since.** The false shot beside a noisy saw says `may_be: noise`. See [what else a line may be](../what-else-a-line-may-be.md).
