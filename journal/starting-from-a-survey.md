# Starting from a survey, and real shots through the front door

The Pittsburgh bench called the batch associator six times over, on a calibration that it built itself. No user could do that. And on three firing
points that we do not have, release 0.3.0 was 1.25 times as far out as plain least squares, though it had won on our six.

## Where the survey goes in

| Option | For | Against |
|---|---|---|
| Seed the chart from the survey, and let the calibrator go on | One map. | Every part of the calibrator assumes directions and unknown clocks. An unknown heading is no start for Gauss-Newton, and the watch would take it for a turn. Arrays with no direction cannot be linked or resected at all. Not built. |
| **A map of its own, until the map from sounds has nine in ten of its arrays** | The calibrator is untouched, and is a check on the survey. | A change of frame, and 450 lines. |

On a grove (seed 1003, 200 s, fixes of 5 m) the first line comes after 4 s in place of 81 s:

| Survey | Misses: all, first | Ghosts | Recall, 4+ | Final semi-major |
|---|---|---|---|---|
| With headings | 0.2%, 0.3% | 0 | 100% | 10 m |
| No headings, one tie 150 m out | 1.3%, 2.3% | 0 | 98.9% | 10 m |
| No directions at all, the same tie | 2.7%, 5.4% | 1.3% | 97.1% | 15 m |
| Every heading 90° wrong | 2.3%, 3.8% | 1.5% | 85.6% | 9 m |

The wrong tie was set aside each time. Times alone at 2.5 sounds a second on 60 arrays are at the limit: first ellipses and ghosts miss their targets.

## What was overfitted

From one spot, a path's delay repeats, and the fit takes it up. The residuals that are left are 4 ms where the paths differ by 12, so the learned noise
shrank, and the wind was learned from the same delays 36 times over. The ellipses were 4.3 m and missed 78% of the time.

Now each spot counts once for the air, and the timing laws wait for 30 spots. The ellipses are 9.7 m and miss none of 215. **The RMS error did not improve:**
5.11 m against 4.93 m before, and 5.18 m for plain least squares. Whether the other three points gain is not known.

Fits on the vendor's grouping showed how little there is to gain, since the survey alone accounts for 3.5 m:

| Fit, every other shot | RMS | | Fit | RMS |
|---|---|---|---|---|
| Plain, in the plane | 5.21 | | With the wind free, 1 m/s; 3 m/s | 4.72; 4.52 |
| In space, the height within 15 m | 4.88 | | Student-t; a one-sided loss | 4.93; 4.92 |
| The same, with the speed free | 4.90 | | Sigma as the root of range; as range | 4.40; 4.08 |

Weighting by range looked like the answer, as it gained at all six points. Through the front door it did not: with onsets of 4, 8 and 20 ms beside the path's
term the RMS was 5.11, 5.10 and 6.14 m. The gain had come from the loose height, which let the nearest sensor's 14 ms pass for 30 m of height at FP3. A
ground prior that loose (a slope of 0.4) gave 5.13 m and 7.77 m. Both figures over 6 m are one early shot that lost its pulses to a set of echoes, 70 to 90 m off.

So the first laws were chosen for caution and not for RMS: onsets of 8 ms, and three times the usual share of echoes until it is learned, which took the extra
events from 5 to 2. With nothing learned at all there were 38. These six points were seen while choosing, so they are not held out.

## A loss that the live test found

After a restart, the second shot of the live test was never located. Its arrays had a new boot. The backfill began a sweep with an epoch that did not know of it yet,
found no clock for those reports, and forgave the debt. Any reboot could do that, if the backfill's lull of 5 s ended before the calibrator's pause of 8 to 15 s,
which is the usual order in a quiet forest. Such reports now stay owed. With a pause of 3 s between its steps the test had passed.
