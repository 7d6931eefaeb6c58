# A shot that could not be located got no line amid other noise

- **Found by:** The trials of [shots with no position](../shots-with-no-position.md).
- **Cause:** A burst had to stand out from all reports, and took the label of most of them. Beside a saw it was also taken for the saw's leftovers.
- **Fix:** Where a noise is already going on, `site/bursts/search.py` also counts the reports of shots alone. They must have grown far beyond chance, while other labels have not.
  Any burst must now have its label on half of all its reports, which ended one false alert in rain.
- **Result:** The search alone ran on four worlds of each kind, with about 22 shots moved into the spell. The shots with a line rose from 13 to 21 among saws, from 0 to 14 in a thin chorus,
  from 9 to 14 in drizzle, from 15 to 20 under a helicopter, from 18 to 22 beside motorbikes, and from 14 to 15 in thunder. No line of a shot was false.
- **Wrong guess:** That labels and timing would keep out thunder where arrays have no places. Two of twelve new storms got a false line, so there a shot may now reach only half the arrays.
- **Open:** Rain stayed at 16 of 21. Where a noise gives two "shots" a second, a dozen more come by chance about once a day, so counts alone cannot tell.
- **Tests:** `tests/site/test_lost_sounds.py`.

## A noise that is called shots

Counts alone could not tell, and above 10 detections a second nothing was searched at all. `site/bursts/scan.py` now weighs each place and moment by the arrays' times of receipt,
their levels, and whether each direction is new to its array. It runs up to 500 detections a second, and on backlogs. Its bursts do not count against the map, since they may hold strays.

The search alone ran on four worlds of each kind, with 56 shots moved into or just after the spell. These are the shots with a line, before and after. They were measured before the last tuning, which added the test of other labels.

| Noise | With places | With none |
|---|---|---|
| Drizzle | 10, 48 | 20, 30 |
| Thunder in drizzle | 6, 35 | 8, 11 |
| Dawn chorus | 4, 46 | 4, 20 |
| Thin chorus | 30, 55 | 41, 47 |
| Helicopter | 44, 51 | 46, 50 |
| Heavy rain, of 53 | 28, 30 | 28, 28 |

With no shots, the scan made no line in 24 worlds each of rain, chorus, helicopter, thunder and a drifting storm, with places. Thunder had made 3, until a shot had to beat the odds of the other labels at its moment.

- **Open.** From about 0.6 detections a second at each array, a usual shot is no likelier than the best of ten days of rain. Its test passes since [elevations are weighed too](../the-last-account.md#a-second-pass), but only with ties.
- **A cost.** In drizzle, loud shots 4 km outside a site got 16 `delayed` lines with an area on the site, in three worlds of an independent test (by a model). They had got 6.
  Asking whether a scanned burst is from afar took one world only from 8 to 7, and was not kept. It is an expected failure.
- **A changed test.** The test of a shot in rain gave each array one clock for its strays, and another for the shot that was up to 3 s away. Both now use one clock. The shot and the rain are the same. The old input still fails, and is kept as an expected failure.
- **A second attempt at far shots.** Seven of eight such lines in one world came from the scan. Asked with all the reports of shots of their moment, and not only the scanned ones, three of those were from afar.
  For the rest, a far and a near source were within one unit of log odds. It was not kept: the lines are of real shots, and a wrong verdict among strays would silence a near one.

**Since.** A line that the scan finds says `may_be: distant`. See [what else a line may be](../what-else-a-line-may-be.md).
