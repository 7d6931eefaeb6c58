# Mountains, slopes, warm boxes and mirrors

**Problem.** In 600-1,000 m of relief, 0.3.0's ellipses missed up to half of their sounds, while every residual looked well.

## The causes, by switching the physics off

Cells are the arrays' median error of shape in metres, untied. The first generator's seeds 1 and 2, then the second's seed 2.

| World | Mean of the arrays' heights | Plane through them | Plane, with 8 times its sigma |
|---|---|---|---|
| as generated | 3.1, 7.7, 11.7 | | 1.4, 7.3, 4.1 (10 times) |
| no detours over ridges | 3.3, 2.7, 10.3 | | |
| no fall of temperature with height | 3.3, 6.8, 10.3 | | |
| neither, and no directions from the crest | 3.2, 3.3, 10.1 | 1.7, 2.6, 2.4 | 0.9, 1.3, 0.7 |

**Our first guesses were the physics, and the main cause was our own prior.** A sound was held to a mean of the nearest arrays' heights. On a slope that is tens of metres out, always toward the
middle, and a thousand sounds each said so anew. The map flattened and spread. The fall of temperature hardly matters.

The ground is now a plane (`model/ground.py`), for the locator too. Its sigma is widened only as the site steepens: on gentle ground a weak prior lets heights wander, which enlarged
a test site by 0.04% more.

## Paths over ridges

The map's own arrays and sounds are a model of the ground, so each path's detour can be worked out. First generator, seeds 2 and 3:

| Design | Shape, m |
|---|---|
| nothing | 5.8, 4.7 |
| widen the time's sigma by twice the detour | 2.6, 2.3 |
| take it off, with the ground from arrays alone | 1.6, 1.1 |
| take it off, with sounds too | 1.3, 1.0 |
| **learn its size, as a third term of lateness** | 1.5, 1.3 |

Taking it off in full is best where sound really goes round. Where it does not, it would add the very error that it removes, so the size is learned.

**An unfolded ridge** (second generator, seed 1004, which thereby became a tuning seed). Where sound follows the ground over a sharp crest, and seems to come from the crest, its
reports fit a flatter ridge exactly. The solve went back to it from the true positions. Nothing moved it: a weaker or stronger ground, ten times the sigma of times or of either angle, or
dropping the blocked paths, since in the unfolded map few look blocked. Only gravity shows it: the two sides' arrays lean 14° toward each other. That shared lean, times the height of the hills, is now in the ellipse.
Misses fell from 48% to 0.5% untied, and from 21% to 3.0% with ties, at a semi-major of 54 m. With ties its worst kind still missed 7%. [crests.md](crests.md) has what replaced that allowance.

**With no thermometer** the fall of temperature does matter, since nothing corrects it. The ellipse is then a long needle for the scale, and 11% of one 800-array world's missed across it
(second generator, seed 1011). 2% of the hills' height on each axis made that 2.8%.

## The vertical

A frame's z is its arrays' mean top, and arrays on a hillside lean downhill. Ties now fit the tilt. Its prior is the scatter of the tops, and half the site's overall slope.
Before, a fixed 0.02 rad was treated as noise on each tie.

## Thermometers in a box

[unseen-scale.md](unseen-scale.md) declined to cover 5 °C. But a sensor beside the electronics is the usual case, not a broken one, so 6 °C now lies two sigmas out, and a setting narrows it.
Centring on 2.5 °C would halve the ellipse, and put every sound site 0.4% out.

The ties' fit takes the same wide prior. A narrow one would bias small sites whose ties cannot overrule it. That costs little, because the heading, which has no prior, already sets the major axis:
the semi-major went from 13.3 and 9.9 m to 13.6 and 10.3 m on two Fernmoors, and from 11.7 m to 12.0 and 12.1 m on two groves, with all the changes on this page.

## Left-handed arrays

Their map is a mirror image, and mirroring it back is one more matrix in the ties' fit, undone on a restart like the ties' scale. Three ties only name the cause: two of three that were given
each other's names are also a mirror image if their triangle is nearly isosceles, and the latitudes would then be kilometres out. Trying both hands takes most of a second, so the answer is kept until a solve moves the tied arrays.
