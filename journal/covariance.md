# The calibration's uncertainty, without a dense inverse

## The problem

A fix inherits the error of the arrays around it. Most of that is shared by those arrays, so it does not average out,
and every fix on a site shares one draw of it. At most 5% of ellipses may miss on 19 sites of 20. The inverse has 160,000²
entries on a park, and GTSAM takes 110 to 140 s for the marginals of 800 arrays.

The allowances below are those of the first release. [unseen-scale.md](unseen-scale.md) and [ellipses.md](ellipses.md) say what has changed.

## The choice

Draw fresh errors for every row, and solve for their effect: 24 samples, 1.5 s at 800 arrays and 79 s at 20,000, on one
thread. A plane through each array's 16 nearest gives the shared part, and the rest is its own.

Sampling also does what an inverse cannot. Half of each error's variance is drawn once for each path, which is an array
and a 200 m square. So a thousand sounds from one camp count for little more than one.

Sampled over exact sigma at 800 arrays (`python -m bench.geometry_honesty --exact`), as 5%, 50% and 95% over the arrays:

| | Independent errors, as the inverse assumes | With repeating paths, as shipped |
|---|---|---|
| own position | 0.99, 1.01, 1.14 | 1.11, 1.39, 1.79 |
| own heading | 1.00, 1.00, 1.21 | 1.15, 1.68, 2.50 |
| bending, with the allowance below on both sides | 0.89, 0.99, 1.06 | 1.04, 1.14, 1.31 |

The shipped local sigmas are the right ones: true errors are 0.87 to 1.17 of them, as a median over sites.

## What no sample shows

| Unseen | Allowance | Why |
|---|---|---|
| one draw for a whole site | bending variance × 2, ties' × 2.25 | at × 2, phones twice as bad as they claim failed 13 sites of 200 |
| delay in proportion to range | scale sigma 7e-4, or more if the times are skewed | measured errors are 3e-4 to 7e-4 RMS, and ten times that under [other physics](other-physics.md) |
| air steadily warmer on one side | a bow, for 6e-4 of speed over the site's radius, plus half of the differences seen | without it 3 of 10 Fernmoors of the second generator failed; with 4e-4, 2 of 20 |
| humidity | saturated air lies on the ellipse's edge | it only raises the speed, by 0.4% at 20 °C. Centring on half of that would bias every dry site by 2e-3 |

## Against the truth

Seeds 101 to 120 set those allowances. These are 121 to 140. It judges the arrays themselves, with the speed of sound
given exactly and no allowance for it. A real fix adds its own noise and the thermometers' sigma, so this is the harder test.

| Site | Median error (worst site) | Sites over 5% misses, untied | Semi-major | With 8 ties | Semi-major (worst site) |
|---|---|---|---|---|---|
| `fernmoor` | 1.33 m (1.85) | 0 of 20 | 6.7 m | 0 of 20 | 10.0 m (12.4) |
| second generator's | 1.20 m (2.22) | 0 of 20 | 6.3 m | 0 of 20 | 10.7 m (15.1) |
| `grove` | 0.68 m (1.15) | 0 of 20 | 2.5 m | 0 of 20 | 9.2 m (14.5) |
| second generator's | 0.67 m (1.32) | **3 of 20** (7%, 10%, 15%) | 2.0 m | 0 of 20 | 9.4 m (20.1) |

On the second generator's groves the local errors are up to 1.5 times their sigmas, by some decimetres. Three `camps` worlds miss 0.5 to
3.5%. The two `weather` worlds miss under 1%, with semi-majors of 40 to 49 m for errors of 5 m: the hinge is poorly
held, and the ellipse says so. The second generator's `weather` misses **17%** untied.

## The price: untied ellipses are too large

In replays of `fernmoor` 2, the final ellipse's area is 8.5 times the oracle's, and 12.8 times on the second generator, at
0.7% and 0.9% misses. The target is 5. At the centre the semi-axes are 3.9 by 3.3 m, and 3.5 km out they are 9.2 by 5.1 m.
So the excess is the scale's sigma of about 1e-3 outward, and then the bending sideways.

We tried spending the slack on 80 Fernmoors (seeds 101 to 140 of both generators). Each array's shared error stood for a fix
there, with 1.15 m of drawn noise, and a drawn error of 0.25 °C in the thermometers. The target is a product of semi-axes of about 24 m² on
the first generator, and 17 m² on the second.

| Bending margin | Bow | Hidden scale | Product of semi-axes | All misses | Sites over 5%, first / second generator |
|---|---|---|---|---|---|
| **2** | **6e-4** | **7e-4** | 34 m² | 0.5% | 0% / 2.5% |
| 2 | 4e-4 | 5e-4 | 27 m² | 1.2% | 1.5% / 6.5% |
| 1.5 | 3e-4 | 4e-4 | 24 m² | 2.0% | 3.5% / 14% |
| 1 | 0 | 0 | 18 m² | 4.8% | 11% / 33% |

The slack in the mean is not there by site. No row meets the area on both generators, and every narrower one breaks 19 sites
of 20 on the second. The misses are a promise and the area is a target, so the allowances stay. Allowing for humidity
has since doubled the area, for the same reason ([other physics](other-physics.md)).

## Wrong guesses

- **Loose solves are good enough for samples.** On a compact site a tolerance of 1e-4 gives the same sigmas as 1e-9, in a
  quarter of the rounds. On two lobes and a strip it gave 1.0 m of bending where the truth of the matrix is 11.7 m. The check
  against the inverse, run only on a compact site, had passed. It is 1e-7 now, and a dumbbell is in the tests.
- **Grow the ties from any pair, and skip pairs already in a group.** A wrong tie that started a group stayed in it, and a
  sound one was named. Now every pair is tried among up to 12 ties, and those judge the rest.
- **Judge the phones by the ties that were kept.** If all are twice as bad as they claim, the worst are set aside and the rest
  look fine: 20 sites of 200 failed. Near misses now widen the fit too.

Ties fit a shift, a heading and a scale, but no tilt. The arrays' mean top is taken as vertical to 0.02 rad.
