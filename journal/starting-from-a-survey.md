# Starting from a survey, and real shots through the front door

The Pittsburgh bench called the batch associator six times over, on a calibration that it built itself. No user could do that. And on three firing
points that we do not have, release 0.3.0 was 1.25 times as far out as plain least squares, though it had won on our six.

The survey's map has since become the [map from ties](starting-from-phone-fixes.md), which needs no true clocks.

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

Those were the first figures, and the wrong tie was set aside each time. The next two sections deal with the last three rows.

## Wrong headings

A wrong heading cost every sound until its array had seen eight spots, 25 to 40 s at peak, and nothing looked at those sounds again.

| Option | Outcome |
|---|---|
| Use no heading until sounds have borne it out | Not built. Every right survey would start on times alone, which is the worst case below, and lose its first three-report sounds. |
| **Pool the arrays' errors, and owe the backfill what was misread** | One sound corrects a shared error, so the first line comes after 10 s. |

The debt is found by comparing two epochs, and not recorded as a change: the map from sounds numbers its changes from 1 again, and the
leader would have passed over them. It also covers a heading that was unknown and is now known.

| Recall, 4+, on seeds 11001 to 11003 | Before | After |
|---|---|---|
| Every heading 90° wrong | 83.4, 82.9, 81.1% | 100, 100, 99.4% |
| No headings, one tie 150 m out | 97.3, 97.9, 96.6% | 100, 100, 99.3% |

## Times alone

Most lines that missed were two or three reports of one sound with one or two of another, 100 to 300 m off with an ellipse of 20 m. The odds
take the other sound's reports for chance. Of first lines with log odds of 2 to 8, one in ten missed; above 11, one in eighty.
On tuning seeds 1 and 3:

| Rule | First misses | Ghosts | Twins | Recall, 4+ | Final semi-major |
|---|---|---|---|---|---|
| Log odds of 2 | 5.5, 5.4% | 0.8, 1.8% | 2.9, 2.3% | 94.5, 96.0% | 17, 20 m |
| Of 6 | 3.0, 3.3% | 0.4, 0.8% | 1.6, 0.6% | 91.1, 94.0% | 16, 19 m |
| Of 10 | 1.3, 2.1% | 0, 0.8% | 0.2, 0.2% | 88.4, 87.2% | 16, 18 m |
| 11, falling to 3 in 1.2 s | 3.7, 3.2% | 0.4, 1.1% | 0.6, 0% | 93.2, 95.1% | 16, 19 m |
| 11, falling to 1 in 2 s | 3.6, 2.7% | 0.4, 1.1% | 0.4, 0.4% | 92.6, 94.2% | 16, 19 m |
| 11, falling to 2 in 1.2 s, with twice the variance | 3.3, 2.4% | 0.4, 0.9% | 0.6, 0.4% | 94.1, 96.2% | 22, 26 m |

Waiting keeps the recall that a higher bar loses, because the sounds' later reports undo the mixture. It puts 2 to 5% more of the sounds past 2 s.
It did not cure seed 2, where 5.7% of first lines still missed and the wider ellipse was needed. The widening that was kept fades with the
number of reports. Pittsburgh's ellipses grew from 9.5 to 12.6 m, with the same 214 shots found.

On seeds 11001 to 11003, first misses fell from 5.2-5.9% to 1.9-3.0% and ghosts from 1.5-2.7% to 0-0.9%. Recall fell by up to 1.3 points, to 84-95%,
and the final semi-major grew from 13-18 m to 18-23 m. Ghosts and recall still miss their targets.

**What failed.** On seed 2 the wrong tie stood beside a saw, whose blurred onsets let it in. Half of its matches were beyond two sigmas, against a few
per cent for other arrays, so that looked like a test. But nearly all were repeats from a few spots. Counting each spot once, as a path's delay demands,
it had two in 200 s, and the test never fired.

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
