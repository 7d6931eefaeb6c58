# Covering uneven lags from the first shot

A radio whose delay grows by a second in each kilometre shifts a site's first shot by about 150 m. A patch gave every fix a sigma of 60 m
until a sound has been fitted. After that, the error allows alike for every strength of lag that sounds have not ruled out.

| In the test woods, three seeds | Without | With |
|---|---|---|
| Uneven lags: first shots that miss | 3, by 137 to 158 m | none |
| Even lags: the first, second and third ellipse | 50, 37 and 21 m | about 190, 43 and 22 m |
| 360 arrays, two seeds: the median of the first 14 shots | 36 and 40 m | 37 and 38 m |

Giving unreached stations the error of the silent ones that a fit had reached took that last row to 45 and 50 m, since each patch forgets what the others ruled out.
The patch uses the spread of the learned lags instead.

It is not in use, since it breaks the 30 to 150 m that the manual gives for first shots, and at least seven tests that hold it. The benches were not run with it.

**Since.** The map that it patched is gone. [The estimator](../one-estimator.md) has such lags in its prior, and covers most of that shift.
