# Rifles: cracks, and what a first line may claim

## The problem

A supersonic bullet gives the arrays near its path a crack, early and from the wrong direction. Under the true calibration, 20 to 24%
of rifle shots' first ellipses missed, and 16% of the shots were published twice. Sorting the lines by how many cracks they listed
showed three faults:

| Cracks in the line | Missed | What it is |
|---|---|---|
| 3 or more | 92% | Cracks from both sides cross down range. It is a twin, 200 to 600 m off. |
| 2 | 45% | The same with a stranger, or a bent fit. |
| 1 | 11% | A crack from the edge of the cone. With three reports it moves the fix by 10 to 60 m. |

All figures here are from `rifles` seeds 2000 and 2001 of both generators, under the true calibration, unless they say otherwise.
They hold 3,159 rifle shots. Tuning used seeds 1, 2, 3 and 7.

## The model

For a bullet of constant speed, a crack's time is `t₀ + r cos δ / c`, where δ is the angle between its direction and the
muzzle's. Neither the heading nor the speed is in that. It makes a cheap test, but one report gains only about 2 in log odds from it,
and it cannot see that cracks on one side are parallel. So it is only the gate, and the bullet is fitted.

The fit treats a crack as a bang at the shed point. That reuses the one measurement model, with its wind, tails and flat arrays, and
gives odds that can be set against a track's. The slowness grows evenly, which gives closed forms. Both generators slow a bullet
exponentially, and the tests slow it evenly in speed. None is the estimator's law.

One fit serves two questions. With a known shot as the prior on the muzzle, it asks whether a track is that shot's cracks. With a
vague prior, it asks whether a young track's own reports are cracks of a shot not yet found.

## What a first line may claim

Every row has the known-shot tests, except the first. Each is a setting of `LocatorOptions`, for `python -m bench.locator --set`.
Ranges are over the four worlds.

| Policy | Setting | Misses: all, first | Twins | Wait: p90, p99 | First semi-major: median, p90 |
|---|---|---|---|---|---|
| No model | | 10-13%, 20-24% | 510 | 0, 0-0.10 s | 13-23 m, 100-130 m |
| Known shots only | `crack_doubt` and `patient_doubt` 1e9 | 5.2-8.1%, 10-15% | 44 | 0, 0.08-0.18 s | 10-20 m, 58-90 m |
| Widen, never wait | `patient_doubt` 1e9, `patient_odds` 2 | 2.6-3.8%, 2.7-4.0% | 50 | 0, 0.06-0.10 s | 16-29 m, 126-242 m |
| Wait when in doubt, never widen | `crack_doubt` 1e9 | 3.8-6.8%, 5.9-12% | 19 | 0, 0.16-0.38 s | 10-19 m, 49-72 m |
| Always wait for six reports | `patient_doubt` 0 | 2.1-4.1%, 2.0-4.7% | 8 | 0.8-0.9, 1.0 s | 3-6 m, 10-17 m |
| **Widen for near readings, wait for far ones** | the defaults | 2.0-3.5%, 1.3-3.2% | 15 | 0, 0.16-0.38 s | 14-26 m, 73-112 m |

Recall is the same in every row: 1 to 3 shots lost. Widening cures misses and waiting cures twins, so both are used. Always waiting is
simpler and has the sharpest first line, but it delays a tenth of shots by 0.8 s or more, and shots are what a ranger waits for.
Widening alone would meet the targets with no wait, at three times the twins and with a tenth of first ellipses over 125 m.

With the calibration that the service finds for itself, seeds 3000 to 3004 of both generators met every Must row, tied and untied.
Tied, rifle shots' lines missed 0.4 to 3.1%. Medians: twins 0.25 to 0.41%, recall 99.84 to 99.95%, final semi-major 12 m tied and 19 m untied.

## Wrong guesses

- **A crack fitted behind the muzzle should sink its fit.** That is right for a reading, which names its cracks. For a known shot it
  let one stranger cost 11 in log odds, and five true cracks lost to a bang with odds of 3.5.
- **A track's nearest member tells where to look for its shot.** That distance is set before the fit, and parallel cracks then move the
  source by kilometres. The search now starts from a member's own time. With the first mend and a looser majority, that took twins
  from 88 to 38 on four tuning worlds.
- **Each crack suggests the heading.** Near Mach 1 the shock goes almost straight ahead, and the guess is out by a radian. The mean
  direction of the arrays is tried last. Only the tests' slow bullet showed it.
- **A widened line would be revised in due course.** Revision compared the fit's own spreads, so a 24 m ellipse stood for good while
  nineteen more reports came. The widening now counts.
- **Any site should be allowed 2% of rifles.** In camps that let chance reports pass for a bullet, and dropped a true sound from a batch.
  The learned share is used, which falls to 0.15%.

## Cost

Where there are rifles, the locator takes about twice the CPU a report. In kind forests the learned share stays near 0.2%, and misses,
recall and the median first ellipse are the same. With the [fronts](thunder.md) it took 5 to 17% more CPU there, in runs side by side
on `fernmoor`, `camps` and `quiet`. One further gate for large tracks came after that measurement. A cold compile of the locator
grew from about 140 s to about 185 s on a busy machine.

## Not done

Cracks could place a muzzle that no array hears, along the line of fire. They are not listed in a shot's line, and do not sharpen it.
The bullet's heading is known to a degree or two, and is not published.
