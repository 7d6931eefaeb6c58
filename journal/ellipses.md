# Ellipses that hold

**Problem.** At most 5% of ellipses may miss, for first revisions, final ones and each kind, with a ghost counted as a miss.
The textbook covariance knows nothing of heavy tails, of a member that does not belong, or of the air.
This page is about the fit's part. The map's part is in `covariance.md`.

## The terms

Three reports fix a position exactly from their times, so the fix inherits their Student-t tails. In the plane, with 4 degrees
of freedom, the 95% region has 2.3 times the Gaussian's area. More reports outvote an outlier, so we multiply by
1 + 1.2 / (n − 2). Reweighted least squares overstates its information by (ν + 3) / (ν + 1), which is 1.4.
Each member also adds the spread of the fix without it, weighted by the doubt that it belongs.

That leaves one free number, the margin. `python -m bench.locator WORLD --set margin=0.5,1,1.5,2.5`, with true geometry:

| Margin | `fernmoor` 1 | Second `fernmoor` 2 | `camps` 1 | Second `grove` 3 |
|---|---|---|---|---|
| 0.5 | 10.0, 13.9; 0.9 | 9.4, 15.0; 1.1 | 13.5, 18.0; 0.7 | 10.6, 16.4; 1.1 |
| 1 | 2.5, 4.0; 1.5 | 3.5, 4.6; 1.8 | 4.5, 5.8; 1.2 | 5.0, 5.8; 1.9 |
| **1.5** | 1.0, 1.5; 2.1 | 2.1, 2.4; 2.5 | 2.6, 2.9; 1.8 | 3.4, 3.6; 2.7 |
| 2.5 | 0.5, 0.7; 3.4 | 1.3, 1.4; 4.0 | 1.7, 1.6; 2.9 | 2.3, 2.4; 4.1 |

Cells give the misses of all revisions and of the worst kind, in per cent, and the final area over the oracle's.
With no margin the model is about right, and fails the worst kind in two worlds of four. We took 1.5. More buys little: what is
left is wrong members, which no factor covers.

### Each part against the error that it covers

Later we split the true error of whole replays into the map's scale, its bending, and the rest. These are median sigmas an axis of final fixes, stated / true.

| Part | `fernmoor` 2 | Second `fernmoor` 2 | Done |
|---|---|---|---|
| the oracle | 0.99 / 0.95 m | 0.78 / 0.87 m | |
| the fit | 1.52 / 1.12 m | 1.44 / 0.93 m | margin 1.1, and 1 + 2.1 / (n − 2): the same for three reports, 22% less variance for 15 |
| bending | 1.31 / 0.51 m | 1.34 / 0.68 m | the bow halved, to 1.02 m in all. Thermometers were tried as a measure of it, and did not predict it |
| loose arrays | 0.67 m / none | 0.69 m / none | replaced by a [term for the clocks](frontier-ellipses.md) |
| scale, along the line from the middle | 6.0 / 0.8 m | 6.2 / 1.3 m | [kept](unseen-scale.md) |

The fit is within a fifth of the oracle's error. Its slack is not there to spend: with 0.7 of the variance, the worlds over 5% went from 3 of 54 to 9,
because on noisy sites ghosts and wrong members use up 3 points. One slip cost more than any margin: the factor for tracked clocks also multiplied the
allowances for the air, which gave one grove a scale sigma of 0.9%.

## What went wrong

**Noise learned too small.** On `quiet` 101, 12% of shots with 5 to 12 reports missed. The learned onset noise was 2 ms, where
paths alone differ by 8. The air had been an hour old while learning, so its stated error was large, and the learner took that
excess off the noise. When fresh air came, the ellipses were too narrow. Residuals whose stated calibration error outweighs the
noise now teach nothing. Misses fell from 6.6% to 3.0%, and the worst kind from 10.2% to 3.5%. On the second generator's `quiet`
101 the worst kind fell from 9.4% to 5.3%, which still misses. A whole replay of it, where the calibration tracks the air, had 2.0%.

**A held-out residual from an unsettled fit.** With three reports a time's leverage is about 0.999, so holding it out multiplies
whatever the fit has left by a thousand. One ellipse came out 72 km wide. Fits of four reports or fewer now converge to 0.01 sigma,
and the covariance is taken where the source stands.

**The fourth report.** Revisions with exactly four reports missed most, 6-15% against 2-5% for three, because they were made
just when a fourth disagreed with the first three. The locator now waits for a fifth, or for the next check.

**Gusts.** In `weather` the second generator's final error is 1.8 times the oracle's and the area 7 times, because the oracle knows
each sound's own wind. Estimating the wind for each sound has not been tried.

Real shots are in [real-recordings.md](real-recordings.md).
