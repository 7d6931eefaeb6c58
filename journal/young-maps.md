# What a young map from ties may claim

[The estimator](one-estimator.md) left several cases in which a quiet site's first shots lay outside their ellipses, and its first lines were late.
Unless a table says otherwise, figures are from `bench.quiet_conditions` on seeds 1 to 8, with no calm days. Those seeds guided the work. Misses come
in clumps, since a volley's lines share one error.

## Fresh seeds

These are seeds 61200 to 61202, with about 95 shots a row, and 61300 and 61301 after a calm week, with 73. Every shot was located, and there were no ghosts. Each cell has 02bb380f, and then this work.
Other changes landed between the two. The [last change for wind](#wind) came later.

| Condition | Within 2 s | Missed | Last semi-major, m |
|---|---|---|---|
| `fair` | 89.5%, 94.7% | 0, 0 | 17.1, 16.9 |
| `wind` | 90.5%, 96.8% | 11.5%, 5.8% | 18.3, 19.1 |
| `far-rim` | 92.6%, 94.7% | 3.6%, 2.3% | 17.1, 17.4 |
| `swapped` | 82.1%, 89.5% | 1.2%, 1.5% | 18.7, 20.6 |
| `slow-radio` | 85.1%, 91.5% | 0.4%, 0.7% | 21.9, 20.4 |
| `drizzle` | 89.4%, 96.8% | 1.5%, 0.4% | 16.9, 17.5 |
| `fair`, after a week | not counted, 100% | 0, 0 | 13.9, 14.9 |
| `wind`, after a week | not counted, 100% | 0, 0 | 16.5, 17.3 |
| A day of 800 arrays, on a seed that guided the work | 90.3%, 96.8% | 1.5%, 1.2% | 23.8, 23.8 |

## A lag that grows across the site

**Problem.** A slope of a second a kilometre moves a fix by about 150 m. Every first ellipse had 125 to 145 m for that, and the steepest worlds still missed.

**Wrong guess.** We had written that one sound cannot tell such a slope from another place. Another place changes each time by the cosine of the array's bearing.
A slope changes it by that cosine times the range. With 20 hearers and clocks of 0.12 s, the difference is over four sigmas.

So the map now states the slope's sigma apart from its shared error. The locator weighs a mild and a steep prior by the sound's own residuals, and adds the posterior's second moment.
It does not move the fix, since the estimator's solution does that about ten seconds later.

| The test woods, three seeds: error / semi-major of the first shot, m | Before | Now |
|---|---|---|
| A second a kilometre | 142 / 137, 159 / 128, 137 / 144 | 142 / 512, 158 / 383, 133 / 247 |
| Even lags: semi-major | 125 to 145 | 95, 83, 116 |

| `far-rim`, change by change | Misses |
|---|---|
| Before, on seeds 1 to 4 | 4.0% |
| The locator tests the slope, on seeds 1 to 4 | 5.4% |
| A steep share of 12% for 6%, in the locator and the estimator | 4.2% |
| That share in the locator alone, weighted for a 95% region and not by moments, with the changes for wind and waiting | 4.7% |
| **The estimator's prior also has a smooth steep field** | 2.3% |

The last row was the real fault. The only steep field was rough, so its evidence paid for freedom that a gateway's distance does not use. After two sounds, `far-rim` gave it a chance of 0 to 0.49, and took
the lags for mild. It gives the smooth one 0.76 to 1, and fair worlds give it none.

**What is left.** The first shot of `far-rim` still missed on four seeds of eight, by up to 55 m. There the slope reaches 1.9 s a kilometre, the hearers stand on one side, and the locator leaves out the reports
that would show it. Covering those needs about 200 m on every site's first ellipse.

**A saw needs the whole allowance.** Its bearings do not depend on lags, so it first lost that part of the shared error. But its headings were learned from bangs that the slope had moved.
Its lines also seemed sharper, so more were published, and 19 mixed several saws where 10 had.

## Wind

**Problem.** 12% of the ellipses of `wind` missed on seeds 1 to 4. On two of them it blew at 4 to 8 m/s for two days, while the estimator became sure of a calm, with a sigma of 1 m/s.

A steady wind is exactly a slope of lags, and does no harm. Its changes should show. But times fit with 0.4 to 0.7 of the variance that their laws give, and that alone favours the calmest prior.

| Change | `wind` missed | `fair` missed | `fair` last semi-major |
|---|---|---|---|
| Before, on seeds 1 to 4 | 12.1% | 0.6% | 16.7 m |
| A gale as one more slope that the sound's times test, on seeds 1 to 4 | 10.0% | 0.9% | 17.4 m |
| The wind's strengths are weighed with twice the reports' precision | 7.7% | 0.8% | 16.4 m |
| **The same, and the locator always allows for 3 m/s more** | 4.2% | 0.5% | 17.8 m |
| The same with 3.5 m/s | 3.2% | 0.3% | 18.3 m |

Testing the gale by the sound itself lost, since one sound shows its wind only to about 3 m/s. The allowance costs fair weather a twelfth of its ellipse.

The fresh seeds still missed 5.8%, mostly by under 4 m. So the variance that sounds have shown now counts twice as well. That left 3.2% there, and cost `fair` 0.3 m.
Six further seeds, 61400 to 61405, miss 0.2% with 19.1 m.

## Seams

**Problem.** With half of the ties 35 m out, 5 to 8 of the first 12 shots missed. The prior's smooth field of strain gained only 0 to 6 nats in that time, since heavy tails take up each tie's share.

`seams.py` sums the ties' pulls on each side of about 1,400 straight lines. That is the score test for an offset, and needs no further fit.

| Log Bayes factor after 2, 5 and 12 shots | |
|---|---|
| A seam of 35 m, three seeds | -0.4, 2.0, 12; 0.8, 7.7, 17; 0.1, 7.3, 19 |
| Right ties, two seeds | -0.4, -2.1, -3.7; -1.1, -2.4, -4.2 |
| Five scattered blunders, two seeds | -1.1, -2.0, -3.6; -0.3, -1.1, -3.9 |

The prior is 2%. Ellipses begin to cover a seam at a chance of 3%, and cover it whole at 12%. The three seeds now have 3, 1 and 0 misses in 12 shots, and ellipses of 45 to 60 m once it has shown.
The first still fails its test. Its misses come while the evidence is under 2 nats.

It first found false seams at Pittsburgh, which widened two firing points' ellipses by 2 and 6 m. All the shots of one spot share their detours. A seam now needs three spots, as any other fault does, and 12 m.

## Arrays that were hung beside each other's spots

**Problem.** Arrays that each hang 130 m from another's spot were put on those spots. The fit then stopped in a wrong minimum, with sigmas of 10 m and errors of 100 to 200 m.

| Option | Outcome |
|---|---|
| Fit again until the arrays stop moving | It mended one seed a shot sooner. But true swaps then settled on a stretched layout that explained their bursts, and one had three shots 270 m out in 80 m ellipses. Removed. |
| **Cover how far the fit has drawn rehung arrays from their spots, and those that fit few of their reports** | Right layouts leave arrays 4 to 11 m from their spots, and wrong ones 36 to 130 m, so true swaps pay nothing once they are mended. |

In eight worlds of six shots, 5 lines of about 50 still miss, all at the second or third shot. The factors were chosen on those worlds.

## Noise

A second look made two lines of birds that perch within 65 m of one spot. To drop such runs [had cost real engines their lines](bugs/birds-make-a-vague-run.md). A run of kind `other` that is found amid a noise now says
`may_be: noise`. Real engines of that kind in a backlog can say so too.

Every line that mixes the saws of seed 8012 now says `several`, but only because its first line is no longer published. A first line in which no array reports twice has no evidence of a second saw.

## What no answer can tell

- **A site that is rehung alike before its first shot, and switched on together.** It sends the very reports of a site that had a power cut and whose shots were 30 m to one side. `test_rehung_side.py` shows both logs.
  To cover it, every power cut of a new site would leave ellipses of 55 m until someone took a new tie.
- **Shots that only one side of a seam hears**, before any has crossed it. They are the shots of a right survey, moved by the offset.
- **A slipped stretch of an even line.** Shots inside it are those of a right survey, two spots along. Only its end can show it, and ellipses then cover it.

## The first line's wait

**Problem.** A wide first line waited 1.5 s from its track's birth. On vague clocks a volley's later tracks are born up to a second after their third reports. A fix that was widened for a possible slip waited until its track closed.

| The wait | `fair` within 2 s | First semi-major | Lines |
|---|---|---|---|
| 1.5 s from the birth, on seeds 1 to 4 | 90.2% | 17.8 m | 344 |
| 1.5 s from the third member's receipt, on seeds 1 to 4 | 93.9% | 18.5 m | 330 |
| The same on all eight, with no wait for a possible slip | 94.0% | 19.4 m | 621 |
| 1.2 s, with no such wait | 96.4% | 20.6 m | 737 |

The semi-majors include the allowances for wind. Without the wait for a slip, ten first drops of a shower made a ghost, and a swapped site doubled a shot. So tracks of up to 12 reports still wait.
A line that was widened for a doubt is now revised when that doubt goes, which also closed two cases of a shot beside a saw and among barks.

The estimator could not publish sooner. It waits 4 s for the far arrays, and [its first line came 4.7 s after the shot](one-estimator.md#the-trade-off-who-publishes-a-shot), against the locator's 2.8 s.

## A vote that was never held again

These changes made a quiet site that turns busy link blind, after 70 s. So did one seed of six before them. The vote's first frame had too few sounds and was dropped whole, and its arrays were then taken
to be off their ties. They now vote again. None of eight seeds links blind, and the two that did go over after 32 and 38 s, where they took 72 and 88.

## Cost

A quiet day of 800 arrays spent 21 of its 88 s on rival layouts. They mostly agree on a burst's hearers, so each search is now made once, which leaves 10 s. The rest is flat:
clocks take 12 s, joint fits 15, the site's chores and second looks 18, and nothing else over 6. The whole day gained little: side by side, it took 76 s at 02bb380f and 74 s now. We did not trace where the
rest of the gain went. The target of 60 s is still missed.

Faster grids, covariances and table look-ups took a day of `forest` (800 arrays, seed 7101) from 141 to 132 CPU seconds, side by side on a loaded machine, with the same scores. They were not timed apart.
At that ratio the day above takes about 69 s. To try a crew's orders only where a burst misfits or most hearers have rebooted made it 0.88 for 0.94. That was removed, since it raised a growing forest's misses from 4.4 to 5.0%.

On that day only 80% of the shots came within 2 s, and 4.6% were published twice before a retraction. Most of the late ones are rounds of volleys, among arrays that have no headings yet.
