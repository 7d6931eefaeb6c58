# The scale that sound cannot check

## The problem

Without ties, thermometers that all read 5 °C high gave 73% misses, and paths long by 0.6% gave 15%. Yet on our own worlds
the final ellipse had 7 to 41 times the oracle's area, against a target of 5. Both are the same number: the sigma of the scale.

The default has since been widened to cover 6 °C: see [mountains.md](mountains.md#thermometers-in-a-box).

## What no recording can show

Multiply every position, the speed of sound and the wind by k. Every travel time is unchanged, being length over speed, and
every direction, being a ratio of lengths and of wind to speed. So all the reports are the same, and only a thermometer or a tie
knows k. Three things pass for it exactly:

| Cause | The frame comes out | Size |
|---|---|---|
| damp air | too small | 0.37% when saturated at 20 °C; 0.56% at a dew point of 27 °C |
| thermometers that are all warm, day and night | too large | 0.17% a degree |
| the same share of delay on every path | too large | that share |

We looked for a way round each.

- **Changes of speed against changes of temperature.** The relative change is ΔT / 2T, which does hold T. But 5 °C moves that
  slope by 1.7%, so it needs the thermometers' gain, and the humidity, steady to well under that. Not built.
- **Residuals against range.** A term in proportion to range is the scale. The next term is learned already, as lateness.
- **The spread among thermometers.** A fixed offset has none. The sun has, since it falls on some and not on others.
- **The hour.** A frame's metres do not change, so sunlit hours ask for longer ones than the night does.
- **Skew.** No path is ever short, so delays that differ from path to path make the residuals lopsided.

The last three are used. What is left is covered by an assumption.

## How much to cover

Ellipses of three Fernmoors were recomputed with each allowance, and each bias was added to their errors. The worlds are seed 2
of the first generator, and seeds 1 and 2 of the second. Misses are the worst of all, first, final and each kind, in per cent.

| Allowance | Area over the oracle's | First semi-major | Misses: dry | 90% humidity | 1.5 °C high | 5 °C high |
|---|---|---|---|---|---|---|
| none | 4.6, 8.2, 7.5 | 11-13 m | 1.4-3.2 | 76-90 | 64-73 | 97 |
| warmth and delay only | 10, 19, 18 | 16-17 m | 0.8-1.6 | 5-69 | 2.8-3.2 | 96 |
| **those or humidity** | 14, 25, 24 | 21 m | 0.7-1.4 | 2.4-6.4 | 1.3-2.0 | 96 |
| 5 °C | 30, 54, 50 | 38-39 m | 0.6-1.2 | 0.9-1.3 | 0.6-1.2 | 4.0-4.7 |

The first row comes near the target, and would break the promise in any rainforest. The last breaks the 30 m of a first revision,
on every site, to cover an instrument that is out of order. We took the third, and then put saturated air 2.0 sigmas out in place
of 2.15, because of the 6.4. **So the area target is missed, and 5 °C on every thermometer at every hour still breaks the promise.**

**Centring.** Centring on half the humidity would halve its sigma, and put every dry site 0.2% out, which is 6 m at Fernmoor's median
range. It is also not needed: damp errs one way, and warmth and delay the other, so dry air is about the middle already. They were
added in quadrature, and now the greater is taken.

**The lever arm.** Its centre was right: the mean of the arrays, which is what an alignment keeps. But a fix took its nearest array's
needle, and was padded in every direction for standing beside it. The frame now carries its middle and its sigma, and each fix works
out its own. With no thermometer the area fell from 117 times the oracle's to 57 on `frost` 1, and from 243 to 147 on the second `camps` 1.

## The sun

Thermometers that spread by more than 1.25 °C are taken to be heated, by a mean whose sigma is 1.4 times the excess. Once the
readings span a night, warm hours are dropped if they read 1 °C higher against the sound. In `tests/calibrate/test_scale.py`, 5 °C of
sun on every thermometer leaves an error of over 0.7% at noon, and under 0.04% by midnight. Until that first night, or the first after a restart,
sun that heats all alike is not covered.

The first rule kept the hours with the lowest factor. On a slow site an hour's speed errs by 0.5%, so that picked out the errors: the
scale of `rollout` 1 went from -0.37% to -0.52%. Hours are now chosen by their temperature, which knows nothing of those errors.

## Delay

The skew was read from near paths alone. Units are 1e-4 of the travel time.

| Worlds | Scale error | Near skew | Far skew |
|---|---|---|---|
| both generators' `fernmoor` and `grove` | -7 to 3 | -1 to 3 | -3 to 7 |
| paths long, seven worlds | 24 to 78 | 5 to 15 | 4 to 46 |
| the one that near skew fails (`mixed` 2) | 54 | 5 | 17 |
| the one that far skew fails (`mixed` 10) | 24 | 5 | 4 |

Far skew alone looked the better at each world's last solve, but one replay with it missed 42% of final ellipses. Both are read now,
and the greater counts. That costs the second generator, whose slipped picks look like delay: 25 times the oracle's area on seed 1, against 19.

Fresh seeds then failed at 1.7 sigmas for a far skew: one missed 25% of final ellipses, all from the first solve, which has too few times for the near reading.
At 2.5 it missed 4.0%. One seed of six still misses 11%.

## Not taken: a steeper law of lateness

The second generator's Fernmoors all come out 0.04% small, which is most of their error. Lateness is taken to grow with the square of range.

| Power | Second `fernmoor` 1-3 | First `fernmoor` 1, 2 | Third `plain`, `faint` | Error over the oracle's, second `fernmoor` 1 |
|---|---|---|---|---|
| **2** | -3.9, -4.5, -4.3 | -1.8, -2.7 | 3.5, 51 | 2.1 |
| 2.3 | -0.3, -0.2, -0.5 | 1.9, 2.1 | 5.5, 64 | 1.6 (at 2.25) |
| 3 | 4.7, 6.1, 4.8 | 8.5, 10.3 | 8.5, 85 | |

A power of 2.25 meets the target of 2 on every seed tried. But it is a fit to two generators, it makes the third worse, and 2.2 failed our test of a
true square law. Learning the curvature from the residuals moved both generators the wrong way or too far, by 5 to 8. So that target is missed on some seeds.

The cause of the 0.04% was found later, in the [account of the error](error-account.md).

## With no thermometer, the first small frame kept its size

A published frame keeps its metres until thermometers know better. A slow site's first frame has half a dozen arrays and a few dozen sounds, and
with no thermometer nothing ever corrected it. Among about 400 random small worlds, one of 20 arrays came out 4.7% too small, with a speed of
sound to match, and 33% of its ellipses missed. Each solve now brings the speed of the frame's first reports, up to 300 s after its founding,
back to the assumed one. That world's arrays went from 22 m out to 1.7 m, and its misses to 0.5%. In 16 more, the worst went from 13 m to 4 m.
On two worlds of `camps`, whose scale the unknown air decides, it moved by 0.1%.
