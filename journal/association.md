# Grouping reports as they come

**Problem.** A third of the reports belong to no sound, a sound's reports arrive mixed with those of its neighbours, and
the answer is wanted at the third. Every rule of thumb for "close enough" would be right for one noise level only, and
noise levels are not given. So every decision is one likelihood ratio, with laws that are learned.

Figures come from `python -m bench.locator`, on tuning seeds: `fernmoor` 1, and `fernmoor` 2 of the second generator.
Pairs are in that order, in per cent.

## What each step bought

| Version | Ghosts ever | Twins ever | Twins left | Recall, 3+ |
|---|---|---|---|---|
| Clutter, echoes and silence (`ccfc800`) | 0.69, 0.64 | 0.94, 1.29 | 0.57, 0.92 | 99.97, 99.97 |
| Level and reliability by range, a late tail, merging twins | 0.38, 0.48 | 0.89, 1.24 | 0.20, 0.27 | 99.97, 99.96 |
| Weak images; sparing a new track of three | 0.38, 0.53 | 0.51, 0.71 | 0.07, 0.17 | 99.97, 99.91 |
| First reports of other sounds counted as clutter (`f1815f9`) | 0.24, 0.21 | 0.32, 0.44 | 0.04, 0.10 | 99.96, 99.92 |
| Repeats from the same spot in every gain, and the rest (`be79180`) | 0.09, 0.09 | 0.20, 0.30 | 0.02, 0.07 | 99.94, 99.90 |

We expected wrong triples to be made of false detections. Listing them showed that many held two true reports of one sound and
the first report of another, which is loud, well aimed, and absent from the clutter rate because it ends up in a sound.
Adding two such reports a sound to the clutter was the largest single gain.

Most twins were not echoes either. A track of three lost its one wrong member to its rightful sound, was retracted, and came
back under a new name. Now a published three keeps its members for 0.6 s unless a rival takes two, and that rival
inherits its name.

## Images of a sound

Three echoes from one crag agree exactly as well as a real sound at the crag, so no gate removes them. We cap the odds of
a draft that lies where an image would. The first try assumed 0.3 crags a sound, and that an array reports an image a third
as often as a real sound. It left 0.03% and 0.06% twins, but took faint real sounds with it: recall fell to 99.68% and 99.07%.
With 0.05 crags and a seventh, twins left are 0.04% and 0.10%, against 0.11% and 0.18% with no cap, for 0.03 points of recall.

A third generator, `bench.other_physics walls`, has every array echo off its nearest reflector, and there 2.5% of sounds were
published twice. No one strength of the cap suits both kinds of site. With the crag's timing tested along the sound's path:

| Crags a sound; log odds a report | Twins in `walls` | Wait p99 in the two `fernmoor`s, ms |
|---|---|---|
| 0.05; 2 | 2.41 | 69, 119 |
| 0.2; 2 (chosen) | 1.86 | 79, 136 |
| 0.8; 2 | 1.54 | 94, 164 |
| 0.2; 1.3 | 1.00 | 136, 206 |

So `walls` is a miss. We tried to learn the strength, from thinly heard sounds that start just as a louder one reaches their place.
It never moved: only about a third of the images that a batch keeps are on time to 25 ms, which is too few to tell from chance.
What cured it was remembering bearings instead of crags (`locate/clutter/strays.py`). Each array keeps a histogram of the reports that
ended in no sound, and a report's clutter, its echoes and its likeness to an image are scaled by that. On `walls` 1, with and
without it and all else the same: twins 0.39% against 1.60%, twins left 0.07% against 0.79%, ghosts 0.13% against 0.53%. It took
no time from the wait, and it cut ghosts on `fernmoor` by a fifth.

## Searching

Pairs are not stored. Each unexplained report tries triples afresh, so arrival order and a wild direction need no special case.
Trying all pairs of 40 partners took half the time, at 20,000-45,000 reports/s. Far partners are now tried only if they agree
with the new report, which gave 55,000-80,000 with much the same answers.

Dropping starts below a fixed merit was faster still (82,000) and cut ghosts by a third or more. We did not keep it: merit is in units
of the clutter rate, and on the second generator's `grove` 3 the same cut raised the p99 wait from 375 to 580 ms.

Ranking starts by rough odds (`locate/associate/merit.py`) later made such a cut safe, at 0.03: the odds include the rate of sounds.

A profile then put 36% of the time in a function that does next to nothing. It was pushing arguments: Numba spreads a named tuple
over a call, seven words for each array, and the scene and the memory are a hundred. Passing them by pointer
(`locate/kernels/reference.py`) took `fernmoor` from 34,000 to 71,000 reports/s on a busy machine. We had tried the same thing
earlier, seen 5% and thrown it away; presumably the compiler was then dropping most of the arguments. It does not shorten compiling.
With the wider search, speed is about what it was (77,000-103,000 against 78,000-86,000, run alternately). With times only it is half.

Compiling takes about 45 s, because each level of the call tree optimises its callees again. Inlining the nine upper levels
made it 88 s.

## A miss: sounds on top of each other

In `camps`, 11-17% of sounds are within 0.15 s and 60 m of another. Arrays are deaf for a moment after a report, so such a pair
shares the arrays between them, and a saw's onset is itself uncertain by 30-50 ms. On seeds 101 and 102 of both generators
recall is 98.2-99.2%. It is 99.7% or more for the other sounds, and 87-97% of those lost are in such a pair. Most ghosts there
are revisions made half of one sound and half of the other, at the right place. We tried, on `camps` 1, 2 and the second's 1:

| | Recall, 3+ | Ghosts ever |
|---|---|---|
| Repeats compete only with tracks of few reports | 98.99, 98.14, 97.93 | 0.94, 1.22, 0.87 |
| A tenth of the late tail | 99.02, 98.17, 98.01 | 0.92, 1.24, 0.86 |
| Reports open to rivals up to a gain of 8, at half the speed | 98.82, 97.93, 97.84 | 0.98, 1.28, 0.87 |
| Repeats compete with every track (chosen) | 99.19, 98.68, 98.14 | 0.93, 1.22, 0.85 |

None reaches 99% recall with 0.5% ghosts.

### Fitting two sources, which we expected to be the cure

Commit `274e001` divides a track by label, by lateness and by four lines through its source, sorts the reports out between
two fits, and keeps the pair if its odds are higher. On six `camps` (seeds 1-3 of both generators) recall rose from 98.87% to
98.91%, at half the speed, or a sixth less when only strained tracks were tried. So we scored the *true* grouping of 50 lost
sounds. In most, the two true tracks together had no better odds than the merged one: the evidence is not there, and no search
can find it. The split was removed. A narrower one came back later, beside a deal between two tracks: see `names-and-overlaps.md`.

### What did help

Means over the same six worlds, in per cent. Each row includes those above it.

| | Ghosts | Twins | Recall, 4+ | Recall, 3+ |
|---|---|---|---|---|
| Before (`4a556ab`) | 0.79 | 1.07 | 99.05 | 98.81 |
| A better search (`deciding-sooner.md`); identity follows the shown reports; what is left of a robbed track lives on | 0.73 | 1.19 | 99.49 | 99.29 |
| A learned dead time; a source cannot sound twice at once; camps raise the rate around them | 0.78 | 1.23 | 99.51 | 99.32 |
| Lines of four to six reports leave out the doubtful ones | 0.56 | 1.21 | 99.48 | 99.28 |
| Twins are united from either side, and may overlap | 0.56 | 0.86 | 99.46 | 99.27 |
| Thresholds retuned | 0.41 | 0.88 | 99.51 | 99.31 |
| No position from two reports (`d6322cb`) | 0.36 | 1.03 | 99.53 | 99.32 |

- A third of the ghosts were first lines of four reports, two from each of two sounds. Holding such a line back gave 0.60% against
  0.77%, and cost 100 ms of wait. Leaving out its doubtful report gave 0.62% and cost nothing. Part of that gain is only parity, since two of
  three is a majority and two of four is not; the first error hardly moved.
- Many twins were born and merged 0.12 s later. The union had been judged by how many reports it added to the larger track,
  which is few when the newcomer has already taken them.
- "A source cannot sound twice at once" alone took twins from 1.24% to 0.89%, but recall from 99.29% to 98.92%, because it also hid
  the second of two saws. Raising the rate for 30 m around recent sounds gave the recall back, and most of the twins.

## Real pulses

These figures are from before the air was tracked from the shots, which gave 4.94 m (`ellipses.md`).

On Pittsburgh's raw pulses the first run found all 215 shots, and 57 more events, many within 4 ms of a shot. Ignoring a report
that comes within 20 ms after another from the same sensor left 4.

We do not beat plain least squares there: 5.50 m RMS against 5.18 m, better at three firing points and worse at three.
That baseline is handed the vendor's grouping. Given only the vendor's pulses we get 5.19 m, so the loss is in grouping: with
times alone, a sensor's echo sometimes takes the place of its direct pulse. Gaussian weights (5.47 m) and flat ground (5.59 m)
change little. Most of the error is the same for every shot at a point, and cannot be told from the survey's.

## Peers

PyOcto was hard to tune here. With its default depth of location search, none of 15 settings finished within 70 s on 10-20 s of
`fernmoor`. With a shallower search and 10 × 10 tiles it reached 81% recall with 25% ghosts, or 68% with 10%, at 120-180 reports/s.
An earlier prototype got 95% and 430 reports/s from it on a simpler world, so someone who knows it may do better than we did.
Against that figure we are 130 times as fast. Most of our gain is the directions: with times only we manage 2,400 reports/s.
