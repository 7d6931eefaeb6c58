# Sound that comes from the crest

**Problem.** In the second generator's `mountains`, seed 8003 called arrays `calibrated` for ten minutes while they were 50 to 110 m out, and missed 5 to 6%. Seed 9002 missed 7% of final revisions, and 1004 with ties 9% of one kind.

**How we knew the cause.** We had suspected a second place that also fits. A plot of the errors over the true ground showed whole slopes instead, each swung up and outward about a ridge, by up to 175 m in height. In 8003 there
were two such slopes, of about ten arrays each. The allowance for an unfolded ridge ([mountains.md](mountains.md)) was one number for the site, so they hardly moved it.

Sound from behind a ridge comes from the crest. The solve widened those elevations' sigmas, but every path errs the same way, and only such paths hold the far slope.
The map's linear response to lowering them explains most of the error: in 1004, the 90th percentile of 30 m leaves 9 m once that one mode is fitted.

## Correcting it

The last solve of each world, repeated five times, with each direction lowered by a share of the angle between its crest and its sound. Cells are the arrays' median and worst error in metres.
The first generator delays such sound, but leaves its direction straight.

| Share | Second, 1004 | Second, 8003 | First, 2 | First, 3 |
|---|---|---|---|---|
| 0 | 11.3, 51 | 5.9, 90 | 2.1, 14 | 2.5, 9 |
| 0.5 | 8.2, 33 | 5.9, 65 | 3.3, 13 | 3.2, 36 |
| 1 | 4.1, 12 | 5.9, 50 | 7.0, 26 | 9.3, 79 |

Any fixed share harms one kind of air as much as it helps the other, so it is learned. **It is learned badly.** The regression gives -0.04 to 0.01 where directions are straight, but only 0.12 to 0.49 where they come from the crest.
Much of each angle is noise in the ground, and an unfolded map hides its crests. Three things were tried:

| Change | Result |
|---|---|
| Count a crest only 3 m above the line, since the points that outline the ground stand above it | Kept. With none, the regression gave -0.05 to 0.22 for sound from the crest. With 8 m it was noisier, and saw a quarter to a half as much of the mode. |
| The median over the steepest paths | No better. Straight and bent worlds overlapped. |
| Multiply by three, with a prior about the last solve's | Kept. The factor was chosen on the second generator. With a weak prior, one world's share went 0.6, 0, 0.7 in three solves. |

## Covering it

Since the share may be wrong, the response is stated for each array, as one more linear solve beside the 24 draws. At a share of 0 the errors were up to three times the response, and at 1 up to 1.2 times.
One sigma of 0.9 for both left seed 21 missing 5%, so it runs from 1.6 to 0.8. It stays out of the gate, since a swung slope still matches its own sounds.

On the worst slope of 8003 the response was an eighth of the error, because that map had almost no crest left. Gravity still shows it. Each array's lean, times its height over its neighbours, is added up over the map by least squares.
That sway has 4 to 12 m of noise at the median, so it only widens ellipses, and only by what exceeds 1.7 times the sway of random leans. It does not move the map, since real arrays may lean downhill together.
It replaces the site's one number.

Flat arrays had laid a mountainside level (first generator, `mixed` 9001), which leaves no heights to multiply. The term in the square of the lean finds 40 to 70 m of its 80 to 120 m.

In both worlds the last array to fail stood at the edge of its slope, so each array takes the worst of its nearest four.

## What each step gained

Misses of all revisions in %, and the median final semi-major in metres, without ties and then with. A star marks an array that was wrongly calibrated for over 120 s. These are all tuning seeds.

| Step | Second, 8003 | Second, 1004 | Second, 21 | First, 3 |
|---|---|---|---|---|
| before | 3.4\*, 35; 5.5\*, 36 | 0.3, 54; 4.1\*, 51 | 3.7, 33; 0.7, 30 | |
| learned share, and its response with a sigma of 0.75 | 1.9\*, 30; 2.3\*, 25 | 0.3, 37; 0.5, 33 | 1.5, 28; 0.7, 29 | 0.2, 26; 0.2, 23 |
| a steadier share, a sigma of 0.9, and local sways for the site's one number | 1.0\*, 27; 2.1\*, 24 | 0.7, 39; 1.1, 39 | 4.2, 25; 0.8, 30 | 0.2, 27; 0.2, 24 |
| a sigma of 1.6 to 0.8 | 0.9, 28; 1.5\*, 25 | | 1.7, 26; 0.8, 33 | |
| the worst of four, the square of the lean, and the [allowance by detours](tied-ellipses.md) | 0.4, 39; 0.9, 30 | 0.4, 54; 0.2, 51 | 0.7, 32; 0.5, 38 | 0.2, 38; 0.2, 37 |
| the larger of response and sway, in place of their sum | 0.4, 38; 1.1, 30 | 0.4, 50; 0.4, 48 | 0.9, 30; 0.5, 36 | |

Recall stayed at 99.8% or more. On the second generator's fresh seeds 11000 to 11023, with and without ties, all 48 runs met every Must of right answers.
They missed 0.15 to 0.52%, with a recall of 99.5% or more. With ties the semi-major was 18 to 43 m.

**It cost the kind forests at first.** Their knolls have slopes of 0.08 to 0.105, and three Fernmoors were given a median sigma of up to 3 m for nothing. On such ground a sign now counts only from 7 m an axis, and in full from 14 m. From a slope of 0.16 all of it counts.
The extra linear solve takes about 1% of their calibrator's time.

## A hillside that slopes the wrong way

With ties, `mixed` 9001 then had a good shape, but lay up to 80 m out on the Earth, and one array was outside its ellipse for 300 s. The error was 0.18 times the height, so it was a tilt. The ties lay near a plane with a slope of 0.14,
and such ties look the same from above if that plane slopes the other way. The fit had settled there, with ties 15 m out. A frame of flat arrays now tries both slopes and keeps the better, and that world has no wrong array.
Ties that are near one plane still cannot tell, so the ellipse [covers both slopes](two-slopes.md).

## What is left

Mountain ellipses are now wider than most worlds need, above all where directions are straight. The response, the sway and the allowance by detours partly cover one error. Ties [narrow the response](two-slopes.md#the-crest-shift-on-the-earth), but not the sway.

With ties, `mixed` 9001 of the first generator (flat arrays in mountains) has a semi-major of 62 m, against a limit of 50 m. [Little of that is this allowance](two-slopes.md#where-the-width-is).
