# Locating a quiet forest's first shot from phone fixes

## The problem

Release 0.5.0 located none of 72 shots in 12 days on 60 arrays that all had a phone's fix. Its map needed 12 sounds a km² within six hours, and the
fixes played no part in starting one. A second calibrator did start from them, but only with true clocks. The method now is in [method-ties.md](../docs/internals/map-from-ties.md).

## Where the priors go

| Option | Outcome |
|---|---|
| Found a frame of the chart from the ties, and let the tracker, checker and mender go on | Not built. They all count reports and assume headings, and five of them would each have needed an exception. This is the form that was asked for, and it is still open. |
| **Generalise the survey's map: ties, compasses and true clocks are priors of one fit** | Built. `surveyed/` is gone, and about half of it moved to `tied/`. There are still two maps, and a rule for which is published. |
| One dense Kalman filter | Not built. It has 7,200 states at 800 arrays, and cannot judge an old echo again. |
| A filter for each array | Not built. It cannot place an array with no fix, or undo a first sighting that was an echo. |

The fit is belief propagation between arrays and sounds, in the space of each report's three errors. It costs little, is local, and gives every report a
held-out residual for nothing. Its variances leave out what neighbours share, so the ellipse has a separate term for that.

## What each step gained

The figures are of a bare locator fed by the map, on 10 to 20 `forest` worlds of both generators that were used for tuning. "Final" is the median final semi-major
without test sounds, and then with three a km².

| Step | Effect |
|---|---|
| The first version | All 338 shots within 10 s; final 22 and 18 m; misses 1.1%; first lines 80 m |
| Each array's own scatter, later revisions, and no margin for tracked clocks | 15 and 12 m; misses 2.8% |
| Choose each lag afresh by a vote; the error taken over from sounds | 17.5 and 14.5 m; misses 1.2%. Before it, arrays sat 0.5 to 0.9 s out for days behind one echo or one mixed volley. |
| A young clock's first line allows for drift | With no heartbeats, misses of the worst world fell from 21% to 0.9%. |
| A volley's gaps | On six hard worlds, ghosts fell from 7 to 0, and misses from as much as 7.7% to at most 4%. Twins rose to 2.7%. |
| No penalty for a longer gap where there are bearings, and a wait of 1.5 s for a first line | Twins 0.2%. First lines fell from 131 to 25 m on the hardest worlds. Shots within 10 s fell from 98.7 to 97.5%. |
| Four reports with one gap are a shot, and no thunder or engine | 99.0% again |
| Higher odds for a few reports with no predecessor | With 500 strays a day at each array, ghosts fell from 3 to 0 in two days. |

## What failed, and wrong guesses

- **The swing of the clocks was learned as 3 ms, where it is about 10.** Reweighting draws each receipt toward the fit, so the pooled data looked too smooth. Fisher scoring undid that, but diverged by
  seconds on two days of receipts at once, as after a restart. The weights now move only part of the way.
- **A low quantile of a Gaussian mixture is no edge.** The Gaussian that follows the late tail leaks to the early side, and put the first line 3 s out. The edge is extrapolated from the tenth and the median.
- **Rates learned in a sound's own five seconds** are a thousand times too high. With them, 3 ghosts came in 414 shots against 1. The rates are now counted over hours. Each array keeps the short window's rate of strays,
  since without it real shots among houses gave an extra event.
- **Errors of 150 to 330 m** looked like the geometry of the site's edge. They were volleys: reports of two shots fit one wrong place once clocks are 0.1 s vague.
- **Later shots of a volley were thought to be lost as echoes of the first.** Excusing them from that test changed nothing. They were taken for thunder, since the odds hold a repeat to be likely.
- **A busy site that starts from ties, but learns nothing,** has its map from sounds 3 s sooner. But it locates a quarter of its sounds meanwhile, and had 1.1% ghosts on a grove. With learning, Fernmoor locates
  nearly all from 22 s in place of 66 s, and its map from sounds comes 7 to 14 s later than it did.

## Left open

- With no fixes, a test sound's place is not used. Resection against such sounds could halve the horn walk.
- The phones' bias is taken to be 3 m. Nothing can measure it.
- Where detectors make a stray every three minutes, a replayed day of 60 arrays costs about 30 s: the backfill, the lessons and the linker share that.
- On Pittsburgh's real shots this map finds 213 of 215 where the survey's found 214, and its RMS error is 5.05 m against 4.66 m, mostly from one firing point. The locator's change 93eddb4a then took the count to 208.
- Two ghosts came in 40 new worlds with test sounds (`forest` 2103 and 2109), and none in 40 without.
