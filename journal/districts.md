# Calibrating by district, and stitching maps and time

## The problem

One calibrator's start, pauses and memory grow with the site. On an uneven park of 9,000 arrays it published nothing
for 205 s, had 90% of the arrays at 344 s, and took 1.6 GB. A review (by a model) had shown that the stitch of
commit 400a5a8 joins independent calibrators' maps well, and that it lacks time: with districts 0.15 s apart,
a quarter of the sounds on borders came out twice.

[docs/internals/districts.md](../docs/internals/districts.md) describes what was built. The machine was shared and
heavily loaded, so CPU times are good to about a fifth. Each figure is of one seed.

## Against one calibrator

The rows "cut by the screen" had no gateway hints, by a fault of the benchmark. [a-cheap-cold-start.md](a-cheap-cold-start.md) has the causes
of their slowness, and why districts are now the default.

`python -m bench.districts WORLD --ties N --cut none|planner|truth`, on
`soundfix simulate park --arrays 9000 --uneven --duration 330 --seed 41`, with a busy 32-core machine. The answers are
those of the last 45 s. CPU and memory are those of calibration alone.

| Ties | Calibrated by | First map; 90% in one frame | Error p50 / p95 | Semi-major | Misses | Recall | Twins | CPU | Largest process |
|---|---|---|---|---|---|---|---|---|---|
| 0 | one calibrator | 205; 344 s | 3.1 / 8.9 m | 336 m | 0.11% | 99.4% | 0.16% | 518 s | 1.6 GB |
| 0 | districts, cut by the screen | 122; 360 s | 6.8 / 25.4 m | 327 m | 1.43% | 99.8% | 0.73% | 1,479 s | 1.0 GB |
| 8 | one calibrator | 205; 344 s | 4.5 / 10.1 m | 16.3 m | 0.17% | 99.4% | 0.17% | 515 s | 1.6 GB |
| 8 | districts, cut by the screen | 122; 354 s | 5.6 / 14.5 m | 21.6 m | 0.12% | 99.7% | 0.21% | 1,454 s | 1.1 GB |
| 8 | districts, cut by the true places | 113; 167 s | 4.8 / 9.9 m | 17.7 m | 0.13% | 99.9% | 0.12% | 836 s | 0.9 GB |
| 8,100 | one calibrator | 205; 344 s | 2.7 / 8.5 m | 12.8 m | 0.18% | 99.4% | 0.16% | 519 s | 1.6 GB |
| 8,100 | districts, cut by the ties with no screen | 110 s; never, 88.5% at 241 s | 2.7 / 8.9 m | 11.1 m | 0.23% | 99.8% | 0.13% | 1,004 s | 0.9 GB |

| Districts | Sounds on borders | Error there; inside | Twins there; inside | Misses there; inside |
|---|---|---|---|---|
| By the true places, 8 ties | 582 | 4.71; 4.74 m | 0%; 0.14% | 0%; 0.11% |
| By 8,100 ties | 174 | 2.2; 2.6 m | 1.1%; 0.13% | 0.21%; 0.20% |
| By the screen, 8 ties | 321 | 5.7; 5.5 m | 0.9%; 0.21% | 0.64%; 0.08% |
| By the screen, no ties | 350 | 5.6; 7.0 m | 5.1%; 0.50% | 0.69%; 1.28% |

**Districts are therefore not the default.** With a compact cut that stays, they halve the cold start, and errors and
ellipses are within 9% of one calibrator's. The product cannot know the true places, though. On this uneven ground the screen
made 16 plans in 330 s, and the answers were worse. Which of the districts' shapes, their margins and their restarts
does the harm was not found out. An even park of 4,200 arrays with 8 ties, cut by the screen and replayed whole, was
calibrated at 95 s, with 0.10% misses and full recall.

In the run with 8,100 ties, one district's own first map had 241 arrays over 50 m out and outside their ellipses, for
8.5 s. Its calibrator had set aside 311 of 1,169 ties, and published the map all the same. The stitch did not cause that,
but each district is one more first map that may be wrong. That run was made before the planner had a screen, so the
900 arrays with no tie never got a home.

The rows were taken over an hour, while the calibrator was being changed too. A site of 20,000 arrays was not run.

## Choices

**An epoch names the versions that its stitch was fitted to.** The review's design had the stitcher publish anchors,
over which each district lays every new version. That keeps the stitcher off the path of a reboot's repair, but needs
a second fit, and a rule for a map that no longer matches its anchors. It was not built. Here a stitch cannot be stale,
and the price is the stitcher's time in every epoch. `python -m bench.stitcher`, on 130 districts and 260,000 arrays:

| Change, each by itself | Before | After |
|---|---|---|
| Shared arrays found by a sparse product, and a cheaper weighted median: an epoch that fits only time | 0.64 s | 0.25 s |
| Maps that changed slightly keep their fit for a minute: such an epoch | 2.1 s (about 5 s with every array tied) | 0.25 s |
| Each message compressed with the last as its dictionary: an epoch that fits only time | 71 kB | 3.5 kB |
| The same: a version that changes nothing | 46 kB | 2.5 kB |

With 8 ties that drawn site, 320 km long, is 7.3 m out at the median, with a semi-major of 16.6 m and 0.15% of arrays
missed. With every array tied those are 1.8 m, 9.0 m and none. Without noise it is within 1.1 m of the real Earth.

**Time is a shift, a rate and a slope.** In three hours of a 200-array site whose halves have crystals 30 ppm apart
(the world of `tests/districts/test_borders.py`, before its sounds were shuffled):

| Sounds on borders | Error p50 / p95 | Twins | Misses |
|---|---|---|---|
| Time stitched | 3.5 / 8.4 m | 0.4% | 0% |
| Each district on its own time | 4.7 / 13.6 m | 5.0% | 3.6% |
| Inside, time stitched | 4.1 / 14.2 m | 0.1% | 0.1% |

"Inside" includes the site's rim, which is why it is worse. The slope and the rate were not measured apart from the
shift, except in tests without noise.

**Maps from ties and maps from sounds share one frame.** They were two at first, since the locator's rules for a map
from ties went by the frame. They now go by the region.

| 240 tied arrays, busy at one end and quiet at the other | Twins on the border (42 sounds) | Elsewhere (385) | Border's p95 error |
|---|---|---|---|
| Two frames | 93% | 19% | 16.4 m |
| One frame | 0% | under 1% | 3.2 m |
| One calibrator | 0% | 0% | 3.0 m |

In a tied cold start of 300 arrays, where districts go from one kind to the other 11 s apart, twins fell from 0.97% to 0.12%.

**An array's past moves with it by a restart.** The other way was to leave each placement with the district on whose
ground it lies, and to cut and join the rows when an epoch is composed. That needs no restart, but it needs a second
mechanism beside the seeds that splits and merges use anyway. It was not built. The cost is that a district reads its
recent reports again whenever it becomes home to a placed array that it had not mapped.

**The site judges ties, and districts get them too.** Eight ties leave most districts with none or one, so only the site
can use them. But a district needs its own to start a map from ties, to straighten its solves, and to tell which
placement a tie is of.

## Small sites cut into four, against one calibrator

Margins are 700 m. Each cell is districts, then one calibrator.

| World | Misses | Twins | Error on borders | Error elsewhere | Semi-major elsewhere |
|---|---|---|---|---|---|
| `fernmoor`, 400 arrays, no ties | 0.12%; 0.16% | 0.18%; 0.16% | 1.9; 1.4 m | 2.1; 1.9 m | 70; 70 m |
| The same with 8 ties | 0.16%; 0.18% | 0.20%; 0.11% | 2.8; 2.9 m | 3.5; 3.4 m | 13.5; 12.6 m |
| The same with 150 ties | 0.19%; 0.22% | 0.18%; 0.16% | 1.9; 1.6 m | 2.2; 2.2 m | 10.2; 10.5 m |
| `churn`, 400 arrays, 8 ties | 0.06%; 0.06% | 0.18%; 0.19% | 1.7; 1.8 m | 1.9; 1.9 m | 13.7; 13.1 m |
| `mountains`, 300 arrays, 8 ties | 0.09%; 0.06% | 0.16%; 0.09% | 3.9; 3.9 m | 4.9; 4.5 m | 35; 35 m |

A quiet `drop` of 150 arrays over 15 days, which the planner cut into three as it grew, had 96.1% recall against 97.1%
(one shot fewer), an error of 10.3 m against 10.8 m, and a semi-major of 37 m against 33 m.

## What failed, and wrong guesses

- **That ordinary drift would show the need for a stitch of time.** In four hours, districts of 60 arrays stayed within
  45 ms of each other. A smooth gradient of 20 ppm for two hours did no harm that could be seen either. It took two
  batches of crystals.
- **That twins at a change of plan came from a jump of the site's time.** Time was made to slew, and they stayed. A seed
  holds only its own kind of map, so the two kinds shared no arrays for one epoch, and parted. The slewing was kept,
  because any district's own correction would otherwise move the whole site's time. Its gain was not measured.
- **Steps of 2 s in `replay`.** Hosts wait for each other after each step, and solves of 20 s began in different
  steps, so four processes did the work of about 1.4. A site that is cut now takes steps of 15 s.
- **Ties were sent only to the first host,** so a site that was cut after its start had none. Every early test cut at once.
