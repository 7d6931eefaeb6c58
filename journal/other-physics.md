# Where we had fitted our generators, and not physics

## The problem

Every law and allowance was tuned on two generators, and they share habits: dry air, delays that average to zero, a gentle
wind that turns directions. A forest will differ. `bench/third_world.py` is a third, with a switch for each assumption, and
`python -m bench.other_physics` replays and scores it. Figures are for 200 arrays, 400 s and no ties, unless stated.

## What broke the promise

Misses in per cent, as all revisions / the worst kind. Before is seed 1, and after is seed 3 or 4.

| Case | What differs | Scale error | Before | After | Cause |
|---|---|---|---|---|---|
| `humid` | 28 °C at 80% | -0.4% | 28 / 51 | 1.8 / 2.3 | humidity was allowed for only with ties |
| `detours` | each path long by 0.3% on average | +0.35% | 21 / 36 | 1.8 / 2.4 | a fixed allowance of 0.07% |
| `faint` | onsets 30 ms late at the half range | +0.5% | 25 / 35 | 0.8 / 1.1 | the same |
| `frost` | 0 °C, no thermometer | +3.2% | 33 / 48 | 2.4 / 2.6 | a needle that pointed at the array, not at the sound |
| `gusts` | 2 m/s, over about a minute | | 4.2 / 8.7 | 1.7 / 2.6 | the wind in an epoch is stale |

Four of the five are the scale. It is the one thing that sound cannot check, so it is where a generator's habit passes unseen.

**Humidity.** Saturated air now lies on the ellipse's edge, up to a dew point of 27 °C. That doubles the untied area on
`fernmoor` 2, from 8.7 times the oracle's to 17.7, and from 11.6 to 23.2 on the second generator. The target is 5, and was
missed before. The alternative was to call a frame's metres those of dry air. We chose the promise: real forests are damp.

**Hidden delay.** Its mean cannot be told from distance, but no path is ever short, so it skews the residuals. We took 32
solved worlds and looked for a statistic that follows the scale error. Units are 1e-4 of the travel time.

| Worlds | Scale error | Growth of the scatter with range | Skew |
|---|---|---|---|
| first generator, 6 seeds | -8 to 5 | 10 to 30 | -2 to 0 |
| second generator, 6 seeds | -9 to 0 | 13 to 19 | 2 to 4 |
| paths off by 12 ms, either way | 12, 13 | 2, 13 | -4 |
| paths long, at three strengths | 26 to 76 | 12 to 43 | 4 to 17 |
| onsets 12 or 30 ms late | 28 to 48 | 48 to 139 | 9 to 38 |

Scatter cannot tell the first generator from the long paths. Skew can. The scale's sigma is four skews, less their standard error,
between 0.07% and 0.5%. The table above was measured with three, which left 2 of 36 `mixed` worlds over 5%.
We only widen by it. The error is anything from one skew to seven, so a correction would be a guess.

**The needle.** With no thermometer an ellipse is 60 m long and 5 m wide, along the line from the site's centre. A fix took its
nearest array's, and a sound 150 m to one side is 5 m off that line. Adding the arrays' spacing times the scale's sigma, in every
direction, left 10% misses. Widening the unknown temperature from 9 to 11 °C did the rest.

**Gusts.** The tracker learned its own error, but the locator's wind is up to 30 s older. The sigma now includes how far the
estimate usually moves in that time.

**Ties believed the scale.** Given a frame 3% off, the fit doubted the phones instead. Sites over 5% misses, of 100 of 60 km²:

| | 3 ties | 4 ties | 8 ties |
|---|---|---|---|
| scale 3% off: before | 57 | 53 | 65 |
| any three ties may overrule it | 0 | 0 | 0 |
| **unless one wrong tie among few explains as much** | 17 | 3 | 0 |
| one tie wrong by about 140 m: the same three rules | 11, 20, **13** | 0, 4, **2** | 1, 1, **1** |

## Fragments published twins

On noisier sites the first link gives one large frame and some of 8 to 17 arrays. Those published their neighbours' sounds
again, and were merged before they had sounds enough to prove the overlap. A lesser frame now waits 120 s to be shown.
On seven such worlds twins fell from 2.3-6.5% to 0.03-1.3%, with the same cold start and recall. Two parts that never merge pay
for it: on the second generator's `weather` 1, 89% of all sounds were located within 2 s, down from 93%.

## Wrong guesses

- **Wind that does not turn directions was the prime suspect.** We meant to learn the share that an array feels. At 10 m/s it
  costs 0.4 m on 200 arrays and 1.6 m on 800, with misses under 2.5%, also on a strip. Nothing is learned.
- **Large biases on paths would be next.** At 12 ms either way the misses were 1.8%: the noise laws follow them.

These also left the misses under 4%: flat or steep ground, arrays in treetops, von Mises-Fisher noise, useless reliability,
no level, 40% false reports, no `received`, a radio with no least delay, `seq` wrapping at 256, and wandering clocks. Nothing crashed.

## What was still wrong

The scale has been [looked at again](unseen-scale.md) since.

The case `mixed` draws 29 switches at once. On 38 fresh seeds (401 to 438), two break the promise, both with over 0.4% of hidden
delay: one misses 5.2% of all revisions, and one 14.5% of one kind. Twins exceed 1% on 12 (2% at worst), ghosts exceed 0.5% on 10
(1.3%), and recall falls short on one. The slowest cold start is 203 s. Nine more seeds at 800 arrays miss 1.3% at most, and 3% by kind.
Of 24 seeds at 60 arrays, two miss up to 5.9% by kind, and one of those with ties too.

| Case | Miss |
|---|---|
| paths long by 0.6% in cold air, where humidity lends no margin | 15% misses with three skews; ties cure it |
| thermometers that all read 5 °C high | 73% misses; ties cure it |
| any hidden delay | the error itself stays: 0.3% is 9 m at 3 km from the centre |
| volleys 0.15 to 0.6 s apart | twins 1-2%, and up to 5.6% misses for shots. Arrays on one side follow one shot and the rest the next, and agree on a place 70 m off |
| few reflectors (`walls`) | twins 1.9%; see [association](association.md) |
| 90% of sounds from six spots; two lobes and a strip | no single frame within 400 s |
| 90% chainsaws | a cold start of 200 to 290 s |
| two ties, one wrong across their line | cannot be seen |
