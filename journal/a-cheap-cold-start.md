# A cold start by districts on a third of a core

## The problem

On an uneven park of 9,000 arrays, districts cut by the true places had 90% in one frame at 167 s, and those cut by the planner at 354 s,
for 1,454 core-seconds. A province's district gets a third of a core at most. Each figure below is one run on a loaded machine, so allow a fifth.

## The causes

| Cause | How it was found |
|---|---|
| The benchmark had no gateway hints, because a loaded world dropped them. | Homeless arrays in the middle of a housed gateway, in a plot. All earlier figures "by the screen" are for a site with no hints. |
| A district never saw the past reports of arrays that it gained. Quiet ground is housed late, and then began from nothing. | By reading. With rounds at their real CPU time, 2% were homeless at 226 s, yet only 77% were placed at 327 s. |
| Districts that grew past 3,000 arrays were split in mid-start, and began again. | The share stood at 76.7% from 265 to 327 s. |
| A pass read every report since the start, so a slow machine made more work for itself. | On a third of a core, one district's two passes heard for 11 and 27 s, and its first map came at 336 s. |
| The whole district was linked again whenever 15% of it had no place. | That took 16 to 18 s each time. |

The first three were mended together, so their gains are not known apart. With all the changes, an uneven site of 12,000 arrays on a third
of a core took 319 s with hints. With no hints, and before the tracker's turns, it took 415 s.

The rows for seeds 43 and 51, and that with 8,100 ties, in `docs/internals/districts.md` were run with replay's steps lengthened from 15 s to 20 or 30 s,
so that the hosts waited less for each other. That delays each plan. Only the districts' rows with 8 ties for seeds 41 and 43 are of the final code.

## Options tried, on single districts at a third of a core

| Option | First map | 90% | Kept |
|---|---|---|---|
| As it was, linking at 90 s | 54-82 core-s, with 75-86% | not by 330 s | |
| Each array's newest 56 reports, for the linker too | 47-63 core-s, with 50-74%, and once 48 arrays over 50 m out | not by 330 s | no |
| Linking at 130-140 s, and passes that sample by ground | 30-41 core-s, with 75-89% | 49-103 core-s | yes |
| The same, with no second linking at all | the same | 56-113 core-s | no |
| Passes at least 15% of the reports apart, however many arrays wait | the same | one district went from 68 to 82 core-s | only for few arrays |

Neighbours differ severalfold in their counts, so their own newest reports cover different times. The linker then joined 1,906 arrays in place
of 2,471, and was hardly cheaper. Its cost turned out to be flat: 11 to 17 s at any time from 90 to 210 s, while its largest frame grew from 40-83% to 84-96%.
So waiting is free, and the wrong guess was that an early start saves time.

## The screen

Jobs that carried their data would have sent about 15 GB between machines at the reserve (estimated), and the planner held 1.7 GB. A search now names
arrays and report ids, and the machine that answers it reads them. Picks are then made several times over, so they were compiled: 0.07 ms an
array of 50 reports in place of 0.7, with the same values. At 65,000 arrays the first screen went from 106 s of jobs and 11 s in the planner to 68 s and 1.4 s.

| First margin, at 20,000 arrays and 152 s | Arrays read over own | Of the arrays within 400 m |
|---|---|---|
| Two edges, and every gateway that they reach | 1.72 | 89% |
| Two edges | 1.21 | 72% |
| Three edges (kept) | 1.43 | 84% |
| Four edges | 1.68 | 89% |

A live province with the first rule had districts that read 4,900 arrays. With no hints, a second and deeper pass lowered the homeless at 130 s from 21% to 18%, for a third more work.

## The settled cost

A district of 2,900 arrays took 98 to 136 µs a report after a sampled start. Half of that was audits, which sought a rival place for every
placement that a sample had left with few observations. With turns, fewer such searches and earlier solves it takes 31 to 38 µs between solves.
Those three were not timed apart. [An earlier sampler](a-settled-calibrator.md) had saved nothing, since it thinned only the tracker.
The budget is 45 µs for each own report, which is about 30 µs for each that is read, so it is missed by about 40% while solves are frequent.

Three faults of the turns were found by measuring them, and each has a test or a figure in `docs/internals/calibration.md#large-maps`:

- A young map's checker is nearly always alert somewhere, so a rule that an alert forbids rests meant that there were none.
- A rest kept only sounds that a needy array had matched. An array with no clock matches none, so reboots took 25 to 63 s.
- A turn's last sounds outlast its strays, which made the rate of clutter a fifth too low.

## A starved district

On machines that gave a district about a seventh of this core, a province stood at 61% for three minutes. Each round left more to hear in the
next. Each round was also long enough for another fragment to be due, and a merge begins the passes again. The first was reproduced, and
bounding it cut a round's listening from 2.5-7 s to 0.5 s. The second was found by reading, and the stall itself was not reproduced.
The six worst districts of another province then had a first map at 350 to 440 s. A linked quiet tract still takes three rounds to be shown.
A solve of only the ground round a seam would cut that, and was not built.

## The stitcher

Fitting 130 districts went from 4.4 to 1.8 s under a profiler, by writing out a cross product and by Cholesky factors in place of inverses.
A province's heights were 49 m out at the median, because borders carry the Earth's curve and each district's vertical counted for little.
With 0.3 of that sigma they are 32 m out, and with 0.15, 29 m. The gap in height between two districts' views of one array rises from 13 m to 15 and 18 m, so 0.3 was kept.
Each district's own heights are 10 to 17 m out, as they were before sampling.
