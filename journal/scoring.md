# Scoring from the truth alone

**Problem.** Most figures can be gamed: misses by wide ellipses, waits by dropping hard events, a cold start by calling
arrays calibrated. A scorer with a bug would also steer all tuning the wrong way. So it takes nothing on the service's
word, and `tests/simulator/test_scoring.py` builds a perfect result, spoils it in each way, and checks the figure that
should notice.

## Aligning a frame without ties

A frame may be aligned once, by its last epoch, or for each line by the epoch that the line was solved in. The first
mixes the frame's slide into every error. The second hides the slide. We took the second, and report the slide as its own
figure. The fit leaves out arrays more than six median errors away, so that one moved unnoticed does not shift the rest.

| Misses; median final error | `grove`, seed 1 | `churn`, seed 1 |
|---|---|---|
| Each line's own epoch (chosen) | 2.22%; 2.06 m | 2.90%; 1.61 m |
| The last epoch | 2.22%; 2.07 m | 2.89%; 1.60 m |
| Own epoch, with no array left out | 2.20%; 2.06 m | 3.00%; 1.61 m |
| The frame's slide | 0.55 m | 0.25 m |

These are replays of the first whole service. We expected the choice to matter, and it does not, because the frames
hardly slide. To repeat the last variant, set `_TRIM_ROUNDS` to 1 in `scoring/alignment.py`; for the one before, pass
`line_offsets` only each frame's last map.

## The oracle

It is plain weighted least squares, started at the truth. Its median error is 1.25, 1.08 and 1.23 m on `fernmoor`, seeds
1-3. One Gauss-Newton step gives that to 3 mm, and five agree with ten to 1 mm.

Its weights are each report's whole standard deviation, path bias and heavy tails included. Its own ellipses then miss
5.2-5.7% on four worlds of this simulator, so its area is a fair unit. On the second generator they miss 13-17%, so there
the oracle's ellipse is too small, and "area over the oracle's" is harsher than it sounds. Plain least squares is not the
best estimator under heavy tails, so a robust one could score below 1.

## The stricter reading, where there were two

- An event is a ghost if any of its located revisions is one, even if a later one is right.
- Recall needs a location that is still standing at the end.
- A site that never calibrates is judged on all its sounds. Otherwise it would have no recall to fail.
- "Newest report to feed" counts every revision, including the closing one that a timer sends. That made its p99 2.7 s in
  the first replay, with no processing time at all. The figure for first revisions is quoted under it.

## What is not one clear bang

The targets allow covering, incidents, tracks and spells in a sentence each. These are the readings that we chose. Each has a
test in `tests/simulator/test_verdicts.py` that shows both what it allows and what it still refuses.

| Question | Chosen | The other way, and why not |
|---|---|---|
| "Within 0.15 s, counting distance as time of travel" | The gap and the travel time are added. | Their root sum of squares would excuse more pairs. |
| "A line of its moment" | Most of its reports come from the sound and those on top of it. | The line's `time` is on the service's clock, which is only as good as the radio's delay of about 0.25 s. |
| "Holds its track during the line's reports" | All of that stretch. | Any one point. A line that passes ours passes both. On `sky`, seed 1001, 0.3.0 misses 49.6% of vehicles' lines by ours, and holds no point of 47.1%. |
| A lightning channel | Any one point. | Each array hears its own nearest point, so no fix could hold kilometres of channel. |
| "A scenario's own sounds" | Each sort, and each kind of spell, by itself. | Pooled, thousands of right lines in birdsong would hide the saws of a mixed world. |
| "Longer than it takes to notice a move" | 120 s, the Must for a move. An epoch is judged again when an array moves under it. | Judging only at epochs would never catch a service that stops publishing them. |
| A name that two devices bear | Judged by the farther. | By the nearer, calling it `calibrated` at either place would pass, which is the fault. |
| A region that is not well | A tenth of its arrays are deafened by a spell, or stepped in the last 120 s. No grace follows. | Any spell anywhere, or any one step, would excuse dry regions and all of `churn`. |
| When recall begins on islands | When the frames together hold 90% of the arrays. | One frame never does, so the cold start's sounds would count against a right answer. |

What the new rules change by themselves, on one replay of `camps` (seed 1001, 0.3.0, no ties), where 5.2% of sounds are on top of another:

| | Before | Now | Now, strictly |
|---|---|---|---|
| Misses | 0.95% | 0.91% | 0.95% |
| Ghosts | 0.36% | 0.27% | 0.36% |
| Recall, 4 or more arrays | 99.51% | 99.79% | 99.49% |
| Cold start, now after fitting the scale | 275 s | 249 s | |
| Calibration lines wrongly `calibrated`, now only if outside their ellipse | 3.6% | 0 | |

Strict recall moves a little because the cold start ends sooner. The median final semi-major is 89 m throughout, and no ellipse is ever judged with a scale.

## Not scored

Recovery from a clock step has no figure of its own: a 5 ms step is smaller than the path bias, so the calibration file
cannot show when it was learned. Steps show up as misses. Agreement between nodes needs more than one feed, so
`bench/live.py` checks it.
