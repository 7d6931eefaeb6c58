# Running saws and engines

**Problem.** A running saw has no onset. Each array reports it every few seconds, at its own moments, so some three of those
moments always fit a time and a place. Release 0.3.0 published such triples as bangs with tight ellipses. With the true
calibration, on four `saws` worlds, 707 of its 2,160 lines of saws missed, and 71 of 96 saws became several incidents. The
calibrator took the same triples for sounds. The method is in [method-sources.md](../docs/internals/locating.md#other-sources).

## Options

The locator on the true calibration, on `saws` 1 and 2 and `sky` 1 of both generators. These are tuning seeds. A line of a
vehicle must hold its whole track. Widening alone is the locator with its sweeps skipped, and runs alone is `onset_doubt=1e99`.

| | Saws: lines that miss | First lines that miss, of 96 | Saws in several incidents | Vehicles: lines that miss | In several incidents, of 21 | Bangs lost among saws, of about 15,000 |
|---|---|---|---|---|---|---|
| Every sound is a bang | 707 of 2,160 | 39 | 71 | 61 of 173 | 19 | 19 |
| Widen a doubtful bang's ellipse | 228 of 2,104 | 9 | 59 | 13 of 164 | 18 | 19 |
| Runs, and no widening | 30 of 2,072 | 15 | 8 | 7 of 478 | 3 | 28 |
| **Both** | 16 of 2,070 | 5 | 6 | 0 of 477 | 3 | 28 |

Widening is a page of code and cures most first lines, but it cannot make one incident or keep the calibrator clean. Runs
cannot help the first 2 to 4 s. They cost 9 bangs in 15,000, presumably faint ones beside a saw, and add 11 lines with no
majority, nearly all blends of two saws.

Two designs were rejected on paper, and not built:

- **A run finder ahead of the bang locator.** Every bang is a dozen rays that cross, so it would have to do the bang locator's
  work to tell them apart. Runs therefore take what bangs leave, and answer back only through a rate that bangs must beat.
  That also makes a mistake heal: a true rev beats the rate, takes its reports, and starves the run.
- **A Kalman filter for each run, with reports assigned as they come.** An early wrong assignment stays in it. A run here
  chooses its members afresh from the last seconds at each fit, so it holds nothing that must be given back.

The sweeps are a compiled entry point of their own, which Python calls on a fixed grid of time. They compile in about 25 s
against the main loop's 2 minutes. The price is two calls of 30 µs in each quarter second that has a report.

## What each step gained

| Step | Before | After |
|---|---|---|
| Chance reports counted at twice their rate, with cheaper seeds | 13 ghost lines on `saws` 1, 2 on `fernmoor` | 2 and 0 |
| 1.5° more on each direction, and an inferred extent | 14% misses on the second generator's `saws` 1 | 2.4% |
| An anchor, and velocity from how each array's bearing changes | 25% misses on `sky` 1 | 1.7% |
| Seeds count the silent arrays | Sweeps cost 6.4 µs a report on a small `fernmoor` | 3.4 µs |
| A run takes over the events of the bangs that it undoes | 19 such bangs left standing on `saws` 1, second generator | 3 |
| The tracker hands its runs from batch to batch | 5% and 11% of its trusted sounds were chance onsets, on two worlds | 0.2% |
| Runs weighed against volleys | 10 false lines in `quiet` 1 | 0 |
| Loudness counts toward being aloft | 44 lines of helicopters on four worlds of flat arrays | 7 |
| In a chorus, 10 more log odds, and no credit for the label | 17 and 16 false lines in `chorus` 1 and 2 | 0 |

## Wrong guesses

- **That honest likelihoods were enough.** A run's odds sum dozens of weak reports. Chance reports fit a little better than
  their law says, since they lie near the horizon, and that little was multiplied into ghosts. A bang's three reports never
  showed it.
- **That one span tells still from moving.** At 5 m/s it does not, and evidence added up over overlapping spans made the run
  ever surer of the wrong answer. Only distance from an old position shows it.
- **That the batch would behave as the stream does, having the same code.** On a whole world it trusted 0 to 2 false sounds.
  But the tracker calls it on 4 s at a time, which is how long a run takes to find.
- **That the adaptive clutter rate would only help.** An unfound saw looks to it like a few perches, and so explains itself away.
  Runs ignore that focus. Ignoring it wholly then let a chorus with a rare label make runs.
- **A longer span for faint runs.** 12 s in place of 8 cost up to twice the CPU. Lowering the threshold for a trial that has
  lasted found more within 5 s (160 of 197 saws against 150), for less.
- **A higher bar for bangs anywhere near a helicopter's beams.** It removed neither of the two fragments that it was meant for.

## What is still wrong

- Two saws 50 to 100 m apart are one run. A line that takes half its reports from each belongs to neither, and counts as a ghost.
  Three such pairs put the first generator's `saws` 1300 at 0.6% ghosts. Trying a split, as `overlap.py` does for bangs, is the next step.
- A helicopter leaves one or two lines in some `sky` worlds (2 of 10 at seeds from 1300, none of 8 from 1400): three-report bangs, or a short run of its echoes. All miss.
- About half of all saws are located within 2 s of their third array, and nine in ten within 10 s. The slow ones are idling,
  at the edge, or beside another. Three or four streams that cross are what birds make too.
- Some vehicles become two incidents: see [one-source-one-incident.md](one-source-one-incident.md). One in eight of the second generator's is never located.
