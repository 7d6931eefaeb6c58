# The estimator among overlapping sounds, on real shots, and on large sites

[The estimator](one-estimator.md) was built for a few shots a day among 60 arrays. Three things kept it from being the default: busy
traffic, ellipses that missed real shots, and its cost. CPU times here are from a machine with every core busy, so trust only their ratios.

## Busy traffic

### The problem

On a grove at its peak, with true clocks, the grid search found 11 sounds in the first 45 s, of about 110. It took each of the others for clutter.
That cost 57 s of CPU, of which 28 were counted as effort, and one round was counted as 8 s. Half of the time went into seeking new places for
arrays, since each had a dozen reports that the sound did not explain. Some arrays were set aside for hearing sounds far from them.

### Options

| Option | Outcome |
|---|---|
| Only count the effort honestly, and stop at the budget | Not built. It would have learned from five sounds a minute, and kept the wrong verdicts. |
| Fall back on the locator once the budget is spent | Not built. Each peak would begin with 20 s of the work above. |
| **Ask the locator first whether the ground is crowded, and fit its best sounds together** | Built, in `crowds.py`. |

| Grove at peak, 150 s, seed 2 | The former map from ties | The grid search alone | With lessons |
|---|---|---|---|
| Right compasses: effort; longest round; handover | 5.8 s; 1.7 s; 54 s | 28 s; 8.2 s; 68 s | 3.8 s; 0.6 s; 47 s |
| No directions, one tie 150 m out: events; effort | 316; 16 s | 289; 49 s | 310; 15 s |
| Wrong compasses, 60 s: recall; effort | 99.3%; 4.2 s | under 99%; 28 s | 99.3%; 5.9 s |

### Wrong guesses

- **The published map was thought good enough for the trial.** With a quiet site's rates the locator found one sound in 196 reports, and with a busy site's it found eight.
- **A first lesson was let teach the detectors' laws.** Its few sounds were the loudest, so the half range became 850 m. The next trial then found 2 sounds, where the first laws gave 13.
- **A failed trial went straight to the grid search.** After a silence every report is surprising, so it set aside up to eight right arrays of 36. Many reports now wait 8 s for further trials.
- **One report was trusted for a heading and a lag.** If it was another sound's, the locator never matched that array again, and it seemed absent. An array is now matched loosely until three sounds bear it out.
- **Any match was taken to show an array at its place.** With vague clocks a third of a misplaced array's chances match. Only matches that agree on a heading now count.

### A rush of strays

A new site in rain, or with only half of its ground at peak, waited 95 to 120 s for its map from ties, since its rate of reports looked like a peak.
Counting the arrays that report had been tried, and strays reach them all. But only sounds make neighbours report together. These are the
shares of the ground on which an array's rate, less its slow changes, correlates with its five neighbours' by over 0.1.

| Worlds of both generators | After 8 s | After 14 s |
|---|---|---|
| At peak, even or uneven | 0.65 to 1 | 0.83 to 1 |
| Half at peak, with the peak's strays everywhere | 0.57 to 0.80 | 0.56 to 0.80 |
| Rain, or the peak's strays alone | 0 to 0.43 | 0 to 0.35 |
| Birdsong | 0.93 | 0.99 |

A rush is now awaited only with 0.5 after 6 s, and 0.8 after 14 s. A site that starts in rain then had its map from ties at 10 s, and half a
Fernmoor at 21 s. A whole one had none, as before, and its cold start was 42 s. A site that starts in birdsong still waits, since neighbours hear one bird.

## Real shots

At Pittsburgh 21% of the ellipses, of 7 m, missed the survey's points. The guess was that shots from one spot share their paths' errors. Keeping
one shot for each spot cut the misses of the three worst points from 44 to 50% to 3 to 20%, but left their errors at 6 m. So that is only a part.

The rest is an error that no residual shows. What stands beside a source lengthens all the paths that leave on one side, which is the same as moving it.
The locator's law gives a path 13 to 15 ms at the half range, or 5 m. If a third of that variance is shared by direction, a fix is 3 m out on each axis however many
arrays hear it. The margins had covered that only where the map's own error is large. It is now their least size, so sites with phones' fixes pay nothing.
The figure was not fitted: it was tried once.

| Seven firing points, 251 shots | Found | Semi-major, by point | Misses, without the survey's own error |
|---|---|---|---|
| Before | 251 | 6 to 12 m | 0 to 50% |
| With detours | 251 | 9 to 16 m | none |

Two points also had two spare events. A solution took a few reports from the `delayed` line that held its shot's echoes, and the arbiter then located
what was left. A solution no longer revises a located line at another event's expense.

Later, five right ties of one point were taken for a slipped run, since eight bursts from one spot counted as eight proofs. Each spot now counts once.

## Cost

### The floor

A quiet day of 800 arrays has 100,000 reports and 35 sounds. Reading the reports takes about 2 s. A sound needs one factorisation of about 450 unknowns, a
search and a beam, which is 30 ms. Fifty fits of 800 clocks take 0.3 s. So the floor is about 4 s, and the day took 151 s.

The guess was that dense inverses were the cause. They were 12 of 189 s under a profiler. The fit of clocks was 37, the faults of groups 12, and the site's own work 80.

| Change | Gain by itself |
|---|---|
| The beam keeps columns of a Cholesky factor, shared with each hypothesis's ancestors, and no matrices | 10 to 4 ms for each weighing |
| The fit of clocks is compiled, leaves out empty pools, and serves the search for slight steps too | 117 to 35 ms for each fit |
| Arrays' angles and clocks' terms are eliminated before the inverse | 33 to 14 ms on a young patch, and nothing on a full one, where every array has heard a quarter of the sounds |
| A sound's epoch waits for its solution, and strays alone do not refit the clocks | 150 to 116 epochs a day; 171 to 114 fits |
| A second look passes over strays that are far apart | 3,750 to 1,410 looks |
| The search of a shower skips faded terms and wild bearings | 0.6 of the time for each window's clutter, and 0.7 for its scan |

Low-rank updates between a sound's steps were not built. They would save half of its inverses, which are now 4 s a day.

### 5,000 arrays

The replay did not get past its 18th minute in seven. Each array's first report made its patch stale, and so did each new plan, which gives a district a few more ties.
Such an array now borrows a neighbour's marginals (`newcomers.py`), and new ties refit only their own ground. Three hours then took 198 s.
From the 15th minute, all 40 shots were located, with a median semi-major of 34 m, and 5 of 174 lines missed. That is one seed.

### What stands in the way

The day now takes 132 s, beside 144 s at the start, and the target is 60. The gains above were nearly used up by proposals for faults of groups, which were added meanwhile.
Under a profiler those took 28 of 150 s, before bursts beyond a patch were left out. The site's own work took 62 s: its chores 31, second looks 21 and locating 8.
So even a free estimator would only just meet the target. Most of that work is repeated for the whole site every few seconds, whatever has happened.

Of that day's 66 shots, 79% were located within 2 s of their third report. The estimator has no part in a first line. The late ones are mostly the later
rounds of volleys, and fixes of over 100 m, which the locator holds back on a map with few headings.

## Not modelled

A bullet's crack is still only an early stray, although the test of a rifle's first shots, which the former map failed, passes. Saws teach nothing. Their bearings
could, with the hearers' middle as a prior on the place, but every step that reads a candidate's time would have to do without one.
