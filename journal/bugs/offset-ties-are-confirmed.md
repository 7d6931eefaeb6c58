# Ties that shared an offset were confirmed

- **Found by** an independent test of the quiet forest (by a model).
- **How it showed.** 21 adjoining ties of 56 were 98 m out, as on another datum. 25 of 39 ellipses missed, at about 20 m.
- **Cause.** The fit bent the map smoothly between the two groups, so no single tie looked wrong.
- **Fix.** `tied/seams.py` tests every straight line across the joint fit for an offset between its sides. `tied/strain.py` finds it once ties have been set aside,
  and notices ties that are all looser than they claim. Nothing shows which side is right, so ellipses cover the offset on both, and regions are `unconfirmed`.
- **Result.** After 30 shots, none of 72 missed at 98 m, with ellipses of 168 m. At 35 m, 10 of 72 missed, all in one world of three. Without the seam test, 46 of 48 missed in two others.
- **What lost.** Strain alone was late at 98 m, and blind at 35 m. One blunder could give a right map 90 nats, and clipping the pulls made that 194. Integrating out the three worst ties left 1.
- **Open.** Shots miss until the seam shows. At 35 m that left 26 misses of 240 in six worlds, against 29 before the fixes below. `tests/calibrate/test_seams.py` has an expected failure.
- **Test.** `tests/calibrate/test_strained_ties.py`.

## On a large site the seam was forgotten, and a slow gateway passed for one

- **Found by** an independent test of these fixes (by a model).
- **How it showed.** With 120 of 240 ties 98 m out, 65 of 114 ellipses missed, and the region went back to `healthy`. A gateway that was 0.2 to 0.3 s slower gave a false reason `ties` for hours.
- **Causes.** The stations outside a patch of 90 held each side at its own ties, so an offset of 98 m measured under 10 m. Each patch also overwrote the last one's finding, and the doubt
  reached only that patch. The false seams, of up to 823 nats, came at unsettled steps of the fit, whose test used a covariance over all strengths of the fields, which is that of no one Gaussian.
- **Fix.** Each patch is tested once, after its fit, by its own sightings alone, and at the fields' greatest strengths. Six stations at the seam remember it, until a patch that holds them in its
  core gives under 6 nats, or a tie changes. A seam with 20 ties on each side widens the whole map's ellipses. They also cover an error of a fifth in the offset, without which 36 of 114 still missed.
- **Result.** Misses fell from 65 to 12 of 114, from 49 to 17 of 113, and from 44 to 27 of 84 on a strip with 70 m. None was in the last third of its run. Three slow gateways that had raised the reason no longer do.
  Right sites of 240 arrays keep their ellipses of 13 m.
- **Cost.** The greatest strengths lose some power. At 35 m the reason came 2 to 6 hours later in four worlds of six, and 4 hours sooner in one.
- **What lost.** A limit of 8 nats, in place of 12, left 14 misses where 12 leaves 17, in four worlds at 35 m. But a link whose delay follows the day gave 10 nats, and a false reason for 12 hours.
  Steady links, slopes, wind, rain, blunders and loose ties gave at most 4.
- **Test.** `tests/calibrate/test_seams.py`.

**Since.** The estimator has [its own test of seams](../young-maps.md#seams). One seed of three is still an expected failure.
