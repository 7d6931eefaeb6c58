# One estimator for the map from ties

## The problem

The map from ties had grown one guard for each bug, to 7,400 lines. It fitted arrays and sounds in turn, so it needed separate
code for everything that arrays share: slopes, a lag that grows across a site, gales, seams. Six of its own 34 quiet conditions
failed. One joint Gaussian belief has now replaced it, as [the method page](../docs/internals/map-from-ties.md) describes. Its work on
[busy ground, real shots and cost](estimator-cost-and-crowds.md) has its own page.

The two maps together had 13,200 lines. When the former one went, 9,600 were left.

## Results

Each of the 34 conditions of `bench.quiet_conditions` was replayed on nine fresh seeds, for three days with no calm ones. Condition n has the seeds
74000 + n + 34 k. The locator changed too between the two commits. The last four fixes under [Wrong guesses](#wrong-guesses) came later.

| 9,023 shots | Not located | Misses | Median semi-major | Ghosts | False alerts | Lines |
|---|---|---|---|---|---|---|
| The former map, at 08d44581 | 26 | 1.0% | 22.9 m | 21 | 37 | 21,116 |
| The estimator, at 418a3541 | 8 | 1.2% | 17.9 m | 14 | 41 | 26,360 |

Each broke the limit on ghosts in two conditions: both in `retriggers`, the former in `thin-chorus`, and the estimator in `motorbikes`. A run took 10 to 25% more CPU.

Just before it became the default, it was set against the former map on two more seeds. Those are too few to rank misses, which come in clumps.

| Seeds 52000 and 52001: the former map / the estimator | Semi-major, m | Misses, % |
|---|---|---|
| `fair` | 26 / 22 | 0 / 0.8 |
| `far-rim` | 28 / 22 | 3.7 / 4.3 |
| `swapped` | 70 / 23 | 0 / 0.7 |

In 22 worlds of 16 conditions it located every shot and made no ghost. One `far-rim` world had 8% misses.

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
| A second size of the ties' prior finds groups of ties that are out alike. | The former map's seams and strain | It took ten lines, and passed five of those modules' six tests. |
| A rebooted array's place has a prior with a shift that a crew's round shares. | A fixed allowance of 20 m for each | Arrays that were rehung 75 m away are located again, and none of 16 lines missed. After a round, shots that had been 125 to 530 m out have ellipses of about 55 m that hold. |
| Any number of slow links are proposed from a burst's late groups. | One link, for the arrays that have heard a sound | All 19 tests of links pass, among them those of two or more. |
| Arrays may have taken each other's spots in any order. | Only runs that slipped along a row | The seed that was an expected failure passes. Ellipses on `swapped` are a third as long. |
| The lag's prior gives a 6% chance to a field that grows steeply across the site. | Nothing; or [60 m on every first fix](not-shipped/wide-first-lags.md) | A first ellipse is 115 to 150 m, where it was 50 m. The steepest field of the tests still escapes it. |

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
- **A peal of thunder was taken for a crowd.** The locator made five sounds of it, and one bent a new site's map enough to give a ghost. Sounds
  that most hearers point up at no longer count toward a crowd.
- **The rare steep lag was put in each clock's sigma too.** That raised it only from 117 to 125 ms, but two seeds of rain and thunder that earlier fixes had
  just closed each made a ghost again. Before the first sound, only the shared error now carries it.
- **A burst was put where times and silences scored best.** Misfits cost that search nothing, so with echoes or slow radios it chose a cell beyond the arrays.
  A right survey then lost to a slipped one, and two independent worlds had lines 300 to 400 m out. The best cell by times now competes, under the full likelihood.
  That also took false evidence from true swaps, so their prior was raised from -18 to -12, on one seed.
- **Reports were taken to stay in order within a round.** A verdict on links dates them again, and a window of negative length crashed the calibrator.

## What was kept from the former map

Of its tests of behaviour, 54 failed on the estimator at first. Most were met by priors and proposals. Two pieces lost that way, and were kept.

- **Absences** (`absences.py`). Arrays that were silent for long may have been carried off. One fit cannot tell a scatter of 50 m from the errors of clocks
  that have just rebooted, so several sounds must prove the layout before the estimator may use those arrays.
- **Slips on busy ground** (`slips.py`, `neighbours.py`). Rival layouts are weighed on bursts, and a busy site has none.

## Still open

The first two, the fourth and the birds have [since been taken up](young-maps.md).

- A first shot can miss where the radio's delay grows by a second in each kilometre, and in a gale.
- A seam of 35 m between two surveys, a slip along a single line of arrays, and a wrong tie at a corner.
- Right arrays beyond a slipped run may be set aside until they hear a sound.
- Arrays that were each hung 130 m from another's spot may be put on those spots, and stay there for several shots.
- A site whose arrays are all rehung alike before its first shot.
- In one seed, a second look again makes [two lines of birds](bugs/birds-make-a-vague-run.md).
- Cracks are only early strays, and saws teach nothing. Levels and gateways' names are not used.
- Bursts are not stored in epochs, so after a restart the evidence for a fault of a group begins again.
