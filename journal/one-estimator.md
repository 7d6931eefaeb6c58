# One estimator for the map from ties

## The problem

The map from ties had grown one guard for each bug, to 7,400 lines. It fitted arrays and sounds in turn, so it needed separate
code for everything that arrays share: slopes, a lag that grows across a site, gales, seams. Six of its own 34 quiet conditions
failed. A throwaway prototype had shown that one joint Gaussian belief does better, but it had no saws, no faults of groups, no
quick first line, no restarts, and no size over 200 arrays.

[The method page](../docs/method-ties.md) describes what was built. It is **off by default**, and the last section says why.

## Results

Each condition of `bench.quiet_conditions` was replayed on three fresh seeds, with no calm days: condition n of the 34 has the seeds
41000 + n, 41034 + n and 41068 + n. Each cell is **0.7.0 / the estimator**, end to end through `soundfix replay`. Semi-major and error
are medians of shots' last lines. Two small changes came after these runs, for wrong compasses and for corrected tie files. No world here
has either.

| Condition | Shots | Not located | No line | Misses, % | Semi-major, m | Error, m | Ghosts | Limits broken |
|---|---|---|---|---|---|---|---|---|
| `fair` | 85 | 0 / 1 | 0 / 1 | 2.1 / 0.4 | 22 / 20 | 7.6 / 6.6 | 0 / 0 | none / no_line |
| `rain` | 67 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 20 / 16 | 4.8 / 4.4 | 0 / 0 | none / none |
| `drizzle` | 79 | 0 / 0 | 0 / 0 | 0.6 / 0.9 | 23 / 18 | 8.5 / 8.3 | 0 / 0 | none / none |
| `chorus` | 79 | 0 / 0 | 0 / 0 | 2.2 / 0.0 | 18 / 17 | 4.9 / 5.0 | 4 / 0 | ghosts / none |
| `thin-chorus` | 78 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 20 / 15 | 7.9 / 5.9 | 0 / 0 | none / none |
| `saw` | 97 | 0 / 0 | 0 / 0 | 0.0 / 1.5 | 22 / 20 | 3.9 / 4.8 | 0 / 0 | none / none |
| `saws` | 69 | 0 / 0 | 0 / 0 | 0.2 / 0.5 | 21 / 15 | 4.8 / 4.5 | 1 / 2 | none / none |
| `motorbikes` | 83 | 0 / 0 | 0 / 0 | 2.0 / 0.0 | 21 / 18 | 6.9 / 5.9 | 0 / 0 | none / none |
| `helicopter` | 79 | 0 / 0 | 0 / 0 | 0.6 / 1.3 | 21 / 17 | 5.0 / 4.4 | 0 / 0 | none / none |
| `thunder` | 83 | 0 / 0 | 0 / 0 | 2.1 / 0.0 | 21 / 17 | 5.0 / 4.5 | 0 / 0 | none / none |
| `drifting-storm` | 85 | 0 / 0 | 0 / 0 | 1.4 / 0.0 | 24 / 16 | 5.9 / 5.9 | 0 / 0 | none / none |
| `rifles` | 106 | 0 / 0 | 0 / 0 | 1.6 / 1.1 | 26 / 19 | 7.5 / 6.4 | 0 / 0 | none / none |
| `dropped-blasts` | 101 | 3 / 1 | 1 / 0 | 1.8 / 0.6 | 24 / 18 | 7.0 / 4.0 | 0 / 0 | none / none |
| `slope` | 83 | 0 / 0 | 0 / 0 | 0.6 / 1.5 | 23 / 17 | 7.6 / 5.7 | 0 / 0 | none / none |
| `mountains` | 98 | 2 / 2 | 0 / 0 | 1.0 / 1.2 | 37 / 30 | 9.6 / 7.5 | 0 / 0 | none / none |
| `islands` | 69 | 0 / 0 | 0 / 0 | 0.8 / 1.1 | 36 / 23 | 8.4 / 7.1 | 0 / 0 | none / none |
| `wind` | 91 | 0 / 0 | 0 / 0 | 0.5 / 1.8 | 20 / 16 | 5.1 / 6.0 | 0 / 0 | none / none |
| `flat` | 93 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 21 / 18 | 6.2 / 5.2 | 0 / 0 | none / none |
| `boxed` | 88 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 18 / 16 | 6.2 / 5.8 | 0 / 0 | none / none |
| `mirrored` | 88 | 5 / 1 | 1 / 1 | 2.9 / 2.4 | 33 / 18 | 7.2 / 5.1 | 1 / 0 | ghosts unlocated no_line / no_line |
| `retriggers` | 109 | 0 / 0 | 0 / 0 | 0.6 / 0.8 | 21 / 18 | 5.8 / 5.0 | 1 / 1 | ghosts / ghosts |
| `strangers` | 111 | 0 / 0 | 0 / 0 | 0.0 / 4.8 | 21 / 16 | 7.9 / 6.1 | 0 / 0 | none / none |
| `namesakes` | 81 | 1 / 0 | 0 / 0 | 0.6 / 1.0 | 19 / 16 | 4.7 / 4.2 | 0 / 0 | none / none |
| `slow-radio` | 75 | 1 / 0 | 1 / 0 | 0.6 / 0.5 | 31 / 22 | 8.1 / 7.3 | 1 / 0 | ghosts no_line / none |
| `far-rim` | 74 | 0 / 0 | 0 / 0 | 1.5 / 0.9 | 19 / 17 | 7.3 / 6.0 | 0 / 0 | none / none |
| `steps` | 132 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 17 / 14 | 4.4 / 3.7 | 0 / 0 | none / none |
| `leap` | 94 | 0 / 0 | 0 / 0 | 0.0 / 0.4 | 19 / 15 | 6.8 / 5.5 | 0 / 0 | none / none |
| `power-cut` | 119 | 0 / 0 | 0 / 0 | 0.0 / 0.0 | 18 / 15 | 6.5 / 5.9 | 0 / 0 | none / none |
| `outage` | 110 | 3 / 0 | 0 / 0 | 0.4 / 2.2 | 24 / 19 | 6.8 / 5.2 | 0 / 0 | none / none |
| `reboot-in-outage` | 76 | 0 / 0 | 0 / 0 | 0.7 / 0.5 | 36 / 25 | 8.0 / 5.4 | 0 / 0 | none / none |
| `turned` | 92 | 0 / 0 | 0 / 0 | 0.0 / 5.5 | 21 / 17 | 7.1 / 7.2 | 0 / 0 | none / missed |
| `swapped` | 85 | 0 / 0 | 0 / 0 | 0.0 / 1.7 | 29 / 20 | 6.6 / 6.2 | 0 / 0 | none / none |
| `churn` | 117 | 0 / 0 | 0 / 0 | 1.3 / 0.8 | 16 / 13 | 4.4 / 4.4 | 0 / 0 | none / none |
| `mixed` | 69 | 1 / 0 | 1 / 0 | 1.3 / 1.0 | 24 / 19 | 7.2 / 5.3 | 0 / 0 | no_line / none |
| **All 34** | 3045 | 16 / 5 | 4 / 2 | 0.8 / 1.0 | 22 / 17 | 6.4 / 5.5 | 8 / 3 | none / none |

Ellipses are smaller in every condition, by a fifth in all, and fewer shots are lost. But slightly more lines miss, there are 27% more
lines, and a replay took 49 s of CPU for 34 s, on a crowded machine. Both located all 28 saws, and both gave the median first line 2.8 to
2.9 s after its shot. With three seeds, one lost shot or one ghost can break a limit. The misses of `turned` are mostly of one world, whose
lines are 14 to 40 m out, all to the north. The shot that `fair` lost had five hearers. Neither has been traced.

Beyond that table, on one to four seeds below 100 and during development:

| Case | Compared with | That | The estimator |
|---|---|---|---|
| `fair`, `steps` and `power-cut` after a calm week, before solutions revised lines: semi-major; missed | 0.7.0 | 9 to 14 m; 1 of 264 | 10 to 13 m; 1 of 234 |
| Four surveys that had slipped a row, likewise: shots not located; missed | 0.7.0 | 6 of 132; 9 of 286 | 0; 1 of 329 |
| No heartbeats, likewise: semi-major | 0.7.0 | 24 and 29 m | 18 and 20 m |
| No directions: semi-major; missed | 0.7.0 | 34 m; 0 of 140 | 25 m; 0 of 187 |
| The first generator's `forest` with 800 arrays, for three days: located; semi-major; misses | 0.7.0 | 100%; 19 m; 0% | 100%; 14 m; 0.9% |
| Its `field` with 150 arrays: located within 10 s; semi-major; ghosts | The default map of the same commit | 93.6%; 11 m; 10 | 96.8%; 12 m; 10 |

## The trade-off: who publishes a shot

These are the nine fresh worlds of `fair`, `far-rim` and `wind`, with 250 shots. Each of the estimator's ways lost one, and 0.7.0 none.

| Way | Median first line, after the shot | Lines | Missed | Semi-major, m | Error, m |
|---|---|---|---|---|---|
| 0.7.0 | 2.9 s | 572 | 8 | 20.4 | 6.9 |
| The estimator alone, without its computing time | 4.7 s | 339 | 4 | 17.6 | 5.7 |
| The locator, on the estimator's map | 2.8 s | 588 | 5 | 17.7 | 6.7 |
| **The same, revised by the estimator** | 2.8 s | 666 | 7 | 17.2 | 6.2 |

Revisions take half a metre off the error for 13% more lines. That is a small gain, and the misses are too few to rank. They get only part
of the way to the estimator alone, probably because a line is revised only if it moves much, and only for six hours.

The locator publishes first, since the estimator must wait 4 s for the far arrays and then computes for about a second. The
locator also keeps saws, lines with no position, and the states of regions. All three ways are in the repository: `--way alone`
of `bench.quiet_conditions` is the first, and `ScheduleOptions.fewest_solved` turns the revisions off.

## Choices, and what each gained

Unless a row says otherwise, its figures are from seeds below 100, and are of single worlds. Misses come in clumps, so they show
a cause and not a rate.

| Choice | Other way | Evidence |
|---|---|---|
| Clocks come from the existing `Receipts`. Three principal components of each run's error are unknowns. | The prototype's own tracker, with a line for each clock | It would have been a sixth tracker. Over 37 worlds the estimator alone had the prototype's ellipses (17.6 m for 17.7 m) and nearly its error (5.2 m for 4.9 m). |
| Angles are in the array's frame, under the von Mises-Fisher law. | The chord errors of `model.measurement` | A chord is not linear in an unknown heading, so a report could not be taken out again exactly. That way was not built. Paths and their slopes are still that module's. |
| A locator's shared error comes from a trial fix through the joint covariance. | Margins that were tuned for each cause | On `far-rim`, 1 of 70 lines missed with 17 m ellipses, where 0.7.0 had 7 of 73 with 25 m. |
| A patch is fitted from priors and its own reports, and its rim is not put back. | The district's marginal as the patch's prior | That needs a sparse solve of the district, and must subtract the patch's own reports. It was not built. A sound took about 0.7 s among 60 arrays, and 1.2 s among 800. |
| A run of misplaced arrays is judged by bursts under each layout. | Moving one array at a time | That way missed 16 of 76 lines of one `swapped` world. With runs, the estimator alone missed 4 of 380 over four such worlds and four slipped surveys, and lost no shot. |
| A second size of the ties' prior finds groups of ties that are out alike. | The default map's seams and strain | It takes ten lines, and passes five of those modules' six tests. The sixth wants an ellipse 0.1 m smaller. |

## Wrong guesses

- **The ground's prior was centred on the arrays' mean height.** That is not its least-squares level, so every fit lifted a ridge a
  little, to 7 km after 24 shots. The prior now takes the level that suits the heights best.
- **Thunder was left to its labels and elevations.** One clap overhead fitted a point with log odds of 71, and bent a young map by
  30 m. A sound that reaches far more arrays than a shot does now counts against itself. Passing over a real one costs little.
- **The better of two layouts was believed.** Thunder and saws fit neither, and still favoured one by over 18. A run must now also
  fit its newest burst, and a single burst must say twice as much.
- **Only unexplained bursts were tried for slipped rows.** On an even grid, a slipped survey explained its first three shots, up to
  550 m out. Every burst among untested arrays is now tried, and that survey was mended at the second shot.
- **Silence restored an array to its tie.** An array with no place was taken to hear three sounds in ten, so any far place beat
  having none. One that has heard no burst now gives no evidence.
- **Heavy tails were expected to absorb wrong compasses.** Each wild azimuth costs 2.7, so no sound was believed at all. Such a
  sound is now weighed without the compasses too.

## What stands between it and being the default

**Not yet measured**

1. The 34 conditions on 20 fresh seeds each, with and without a calm week. The table above has three, and none after a calm week.
   Four conditions broke a limit there.
2. The default map of the same commit on those worlds. The locator has changed since 0.7.0, so the table credits the estimator with those changes too.
3. The regression worlds of `journal/bugs/`, an independent simulator, 5,000 arrays, a site that is cut into districts, and any fault of a node.
   One live node has located a shot with it before and after a restart. No node has yet been seen to publish one of its revisions.

**Worse than the default map**

4. **Busy traffic.** Among overlapping sounds it takes 2 s for each, and counts only a third of that as effort. With true clocks and a grove at
   its peak, the site went back and forth between this map and the map from sounds. Three of the six tests of `tests/cli/test_survey.py` failed:
   that one, wrong compasses at peak (a recall of 97% for 99%), and arrays with no directions (289 events for 300).
5. **The default map's tests of behaviour.** With the estimator in its place, 165 of 211 passed, a few fixes before the last. Of the other 46,
   two are expected failures that now pass, and some read that map's internals. These are real:
   - Links that have always been slow. One link is found, but only for the arrays that have heard a sound. Two or more are not.
   - Arrays that were swapped in no known order. Too few are set aside, and some stay in use far from their places.
   - The ends of a slipped run. Right arrays beyond it are set aside, or moved, until they hear a sound or the file is corrected.
   - Slipped rows on a busy site with true clocks (`test_slips.py`), and rows in no order of place.
   - A shot that fits slipped names only a little better leaves no doubt, and its line can be 320 m out.
   - A shot that stands twice does not widen the clocks.
   - A first shot's ellipse is 100 m where the default's is under 70 m, since the prior allows for a lag that grows across the site.
   - One of two maps that an earlier release had wrecked is left with an array unplaced.
6. **Real shots.** At Pittsburgh it found all 251, with ellipses of 7 m, where the default found 250 with 17 m. But 21% miss the survey's
   points, and none of the default's do. None miss once the survey's own error is allowed for. The likely cause is that shots from one spot
   share their paths' errors, which the model takes as independent.
7. **Cost.** A quiet replay takes up to twice the CPU: 143 s a day for 75 s, at 800 arrays. Two fifths of a sound's time are in dense
   inverses, of which it takes about eight. Each sound also makes two epochs, and every epoch is written for the whole site.

**Not modelled**

8. A rifle's crack is only an early stray. There is no bullet, so cracks that are reported in place of the blast still pull a fix.
9. Saws teach nothing. The locator places them from this map, but a site that hears only saws learns no heading.
10. Reliability, levels, and the elevations of flat arrays are not used. Gateways' names do not group arrays by link.
11. A solution carries no `may_be` caution, so its revision drops any that the locator had set.
12. A cut site gets no solutions, since they are in their districts' frames and lack the seams' errors.
13. Reports that no kept sound cites are not stored in epochs, and neither are bursts or dropped compasses. After a restart, the
    evidence for a fault of a group begins again.

**Still to untangle before `calibrate/tied/` can lose its core**

14. The estimator has 5,000 lines. It still imports the clocks (`receipts` and its helpers), `habits`, `handedness`, `known_sounds`, `layout`,
    `loans`, `moves`, `shared_names`, `tie_doubts` with `stations`, and a few names from `plan`, `links` and `exchanges`. It also learns the
    locator's laws of detectors by running the locator. Deleting the rest would not yet remove more lines than this added.
15. The two steps do not yet use `laws.py`.
