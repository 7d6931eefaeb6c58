# A cold start in birdsong leaves arrays on the rim unplaced (open)

- **Found by** our own test: `chorus`, seed 4, has 42 of its 50 arrays after 420 s, and 48 without the songs. Seeds 1 to 3, 5 and 6 have 47 to 49.
- **Cause.** In a surge of strays, a sound is trusted only if five arrays heard it, since a bird or a raindrop can make up a lesser one. Beyond the map's rim few
  placed arrays hear anything, so six of the eight keep only 2 to 8 landmarks of their 14 to 21 reports. The other two have heard six sounds in all.
  The search is not at fault: fitted from their true places, seven score under the 30 or so that rules out chance, and the eighth has too few spots.
- **Test.** `test_nine_arrays_in_ten_are_calibrated_in_birdsong_within_five_minutes_and_stay_so` in `tests/calibrate/test_founding.py` is expected to fail.

| Tried | Seed 4 | Seeds 1, 2, 3, 5, 6 |
|---|---|---|
| as it is | 42 | 49, 49, 47, 49, 47 |
| trust four reports in a surge | 43 | 49, 49, 46, 50, 46 |
| trust three | 48 | 49, 49, 46, 50, 46 |
| trust three, only when hearing again round newcomers on the rim | 42 | 50, 49, 47, 49, 47 |

Trusting three passes the test, but gains nothing on the other seeds, and would let songs and rain into every solve. It was not kept.
The arrays are withheld, so no position is wrong.

Seed 4's count has crossed 45 in both directions with small changes to the locator, so alone it cannot be a strict test. The test now asks for that
on three seeds, and within the 300 s that a cold start is allowed. Two of them have no array at all by then.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Calibrated at 300 s | 49 | 48 | 0 | 41 | 49 | 0 |
| At 420 s | 49 | 49 | 47 | 42 | 49 | 46 |

## The late first frame

On seeds 3 and 6 the linker joins no more than five arrays until about 300 s. Once it has 10 or 14, resection reaches 46 or more within two minutes.
Tries at each 5% more reports in place of 15%, a first frame of four arrays in place of six, and both together, all left 0, 40 and 0 arrays calibrated at 300 s
on seeds 3, 4 and 6. So the schedule is not the limit, and none was kept.
