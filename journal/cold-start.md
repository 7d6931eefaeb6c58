# The cold start

**Problem.** Nothing is known: no places, headings, matches, or clocks to better than ±3 s. The starting
design linked pairs of arrays by statistics. Its 2-D prototype, with known noise, put 186 of 800 arrays in
one frame from 60 s of reports (10 CPU-s) and 695 from 120 s (17 CPU-s). It was known to accept false links
near busy camps, and to be quadratic.

**Result.** On five `fernmoor` seeds not used for tuning (101-105), 60 s places 713-749 arrays, 189-500 of
them in one frame, and 120 s puts 783-795 in one frame, in about 3 CPU-s, with none misplaced. On the second
generator (seeds 111-113): 743-764 placed at 60 s, and 781-788 in one frame at 90 s. The method and the full
table are in `docs/internals/calibration.md#the-cold-start`. Tuning used seeds 1-3 of **both** generators, so only the seeds
of the second are new to it, not its laws. Below, "wrong" is over 50 m, 20° or 150 ms out, unless said.

## What the sources changed

- Woźniak and Kowalczyk (Sensors 24(1):114; the abstract only) start from directions and time differences
  that are already matched. Nothing there helps to find the matches.
- GLOMAP (a summary and its README) averages rotations first, and gives up averaging translations because
  two views have no scale. Our links have scale, from the times, so a pose graph is enough. We took rotations
  first as the *start* of the graph, and the test that a parallax has the right sign.
- mlat-server (`clocknorm.py`) chains pairwise clocks along a minimum spanning tree. We solve clocks over all
  links with the geometry, since a lag and a baseline trade off when sounds come from one side. A spanning
  tree is kept for the one thing that cannot be averaged: which way up each array is.

## Evidence for one pair

Measure: of true pairs within 480 m, the share whose fit is right and beats the 99.9th percentile of
unrelated pairs. 50 s of four `fernmoor` worlds, one change at a time from 0.567.

| Change | Share | Kept |
|---|---|---|
| Repeats from one spot weigh 3, or 5, instead of 2 | 0.624, 0.649 | 3: at 5, confident wrong fits rose from 0.6% to 2% |
| Reports far from level count as likelier false | 0.602 | yes |
| Four times the RANSAC draws | 0.590, at 2.5 times the cost | 1.5 times |
| Onset error 20 ms, or 7 ms, instead of 12 | 0.581, 0.548 | 18 ms |
| Bearing error 2° instead of 3° (nearer the truth) | 0.559 | no |
| Parallax up to 130°; a prior on the matched share; smoother chance by bearing | 0.576 each | yes |
| No separate discount for volleys | 0.575 | yes |
| Stronger odds for labels | 0.570 | no |
| All that were kept, before the extra draws | 0.684 | |

Two wrong guesses. We expected `level_db` to be strong evidence, but neighbours' levels for one sound
correlate by only 0.1-0.4 in both generators, so it is not used. And we expected that learning the true,
smaller noise would help. It split more frames, so noise is learned only upward.

## False links

The first version (43a748f) trusted any triangle that closed. It failed in two ways.

**Mirror images.** In `camps` up to 26 of 68 placed arrays were wrong, most of them upside down and hundreds
of metres out, on links of 100 nats. Sounds along a track fit an array's mirror image across the track exactly.

| Guard | Wrong in `camps` |
|---|---|
| None (triangles joined only by whole links) | 3-26 a world |
| Fit each link's image too and demand a margin (with looser joints, below) | 37-80: the search often missed the upright fit |
| Also demand 8 nats from the link's poorest side before turning an array over, and bind as below (cb2d137) | 0-1 |

On the poorest side, 3 of 347 false turned links had 7 nats or more, against three quarters of true links.
One upside-down array beside a horn's track could still turn eight others over, so sides are now voted only
over such links, and arrays whose position sigma is above 3% of the range are dropped (71cb6c4).

**Triangles are not independent evidence.** Two neighbours hear the same sounds, so a stranger that fits one
by chance fits the other too, and the triangle closes. Such strangers had 2-6 links, mostly under 25 nats.

| Joining rule, `fernmoor` seed 1 | Largest frame at 45 s, 60 s | Wrong |
|---|---|---|
| Triangles that share a whole link, on the first evidence (43a748f) | 36, 120 | 0, 0 |
| Also at any array with a 26-nat link in both | 359, 698 | 37, 3 |
| 26 nats for a lone array; 34 between groups, from one link or two that share no array | 120, 292 | 0, 1 |

We kept the last: a fold costs far more than a second frame. Reports shuffled in time gave no frame in
any of ten worlds (`--stress unrelated`). The first form of that test slid each array by one shift, and
"failed" by rightly linking neighbours whose shifts were close.

## Scale of the site

With the range fixed at the start, a site a fifth of the size placed 262 of 800 in frames of 11 or fewer, in
19 s. A pilot over four ranges places 793, with 784 in one frame, in 2 s (07dfb04). A site four times the size
worked either way.

## 20,000 arrays

- The screen keeps one array's counts against 256 others in cache, with the others on the vector axis.
  Screening only a sample of seed arrays was not built. An array has about eight partners that the screen can
  see, so by our estimate a sample saves a quarter to a half, and stays quadratic.
- For 120 s of reports: 3 CPU-s at 800 arrays, 19 at 5,000 and 155 at 20,000, of which 74 are the screen.
  That is twice the cost an array at 25 times the size: **not linear**, but inside ten minutes.
- The first run bound nearly every array and then kept 13,483. Of 105,000 links, 23 were false ones between
  far places, all under 20 nats, and they twisted the starting headings by up to 170°. Inverse iteration alone
  did not cure it. Weighting the start by `exp((evidence − 34) / 2)` did (9683652): 19,576 in one frame.

## Left

At 45-60 s most arrays are placed, but in several frames. Summing weak evidence along a whole border, or
matching against located sounds instead of pairs, should join them sooner. Sparse sites would gain most.
The second was built later: see [uneven traffic](uneven-traffic.md).
