# One gate for an array

## The problem

One cold start in ten or twenty called an array `calibrated` while it was 50 to 110 m out, with a sigma of 3 to 6 m. A solve published a placement
by its count of observations and its sigma. A resection had other limits, and alone asked about rival places. The guess was that a solve should ask too.

## What tells a wrong placement

We logged every placement as it was first published in 42 cold starts of `camps` and `quiet` (first generator, seeds 1 to 20 and 6211), and fitted its best rival.
Spots are counted from the array, by bearing and range.

| Distinct spots | Placements | Error: median, 99%, worst (m) | A rival within 14 nats |
|---|---|---|---|
| 5 | 723 | 5, 26, 49 | 1.2% |
| 6 | 1,029 | 4, 22, 46 | 0.8% |
| 7 | 891 | 4, 17, 26 | 0.3% |
| 8 to 10 | 1,125 | 3, 16, 29 | 0.2% |
| 10 to 13 | 788 | 2, 13, 23 | 0 |
| 13 to 20 | 357 | 2, 8, 10 | 0 |

In 21 more, mostly of the second generator and some with flat arrays, the worst with ten spots or more was 27 m out, of 801.

**The guess was wrong for the case that prompted it.** The array of `camps` 6211, 56 m out in 0.3.0, had no rival at all: the next place scored -33 against its 45. It had six spots,
and matched 91% of what it should. An earlier look (`churn.md`) had found the same of the shares. So nothing shows such a placement when it is first
published. Only the number of spots says which ones can be wrong.

## The options

| Way | Wrong arrays | Cost |
|---|---|---|
| Seek rivals before publishing | Misses the case above | 15 ms an array, before the first epoch |
| Widen each sigma by a factor | The errors reach 6.4 sigmas, and 9 for that array | Every fix beside a young array is then vaguer, for one array in thousands |
| Publish only from ten spots | None | Four in five placements are first published with fewer, so a cold start among camps would take far longer. Not built. |
| **Publish as before, with a wide ellipse until ten spots and no rival, or sixteen spots, confirm it** | None outside its ellipse, up to 120 m | 5% of the calibrator's time among camps |

The wide ellipse is the array's own. Fixes do not inherit it, since a wrong array's reports misfit and are weighed down: with that array in it, `camps` 6211 missed 0.9%.
This does not make a rare wrong placement right. It stops the service from vouching for it, and has it reviewed whenever its reports double.

## One rule in place of two

A resection had been held to a sigma of 6 m and to the map's upper quartile of bending, and a solve to 7.5 m and three other tests of bending. Both now take the solve's.
`camps`, seeds 1001 and 1002 of both generators, without ties:

| | Cold start, s | Misses, % | Recall, % | Median semi-major, m |
|---|---|---|---|---|
| 0.3.0 | 249, 260, 304, 260 | 0.9, 0.6, 0.9, 1.0 | 99.8-99.9 | 89, 83, 46, 66 |
| One gate | 247, 251, 305, 258 | 1.0, 0.5, 0.7, 0.9 | 99.8-99.9 | 92, 86, 48, 68 |

On seeds 2000 to 2004, none of 18 cold starts of `camps` and `quiet` (both generators) called an array `calibrated` while it was over 50 m out and outside its ellipse. At the old rate, that
would happen by luck about one time in four, so the argument above carries more weight than the count.

## Bending that never falls

Six arrays behind a ridge (second generator, `mountains` 8005) had 40 to 70 observations each, and were under 25 m out. They stayed hidden, since their slope bent by 11 to 38 m against a limit of 10 m,
and no amount of sound stiffens such a hinge much. The limit is there for young placements, whose sounds may have been matched wrongly. A confirmed one now has 25 m, and its ellipse shows that bending.
Recall with ties went from 95.8% to 99.7%, with misses of 0.8% and 0.7%, at a semi-major of 17 and 19 m. (The second run also has the allowance for leans in [crests.md](crests.md).)

This does not help `islands` (second generator, 8003). Its few missing arrays stand in a line along a bridge of trees, and no solve has enough sounds to place them.

## A wrong place that the wide ellipse did not cover

A test with a tenth of the arrays behind a relay 0.8 s slow placed one 280 m out, on 5.3 spots. The search had assumed the usual radio delay, and so did every review. It matched 39% of
what it should. Fewer than 5% of right young placements match under half, so any such answer is now sought again over all delays before it is taken, and in its reviews.

## Wrong arrays that had passed the gate rightly

Three runs called an array `calibrated` for minutes while it was over 50 m out and outside its ellipse. We guessed at wrong placements that the gate had let through. None was:
each array was out by about as much as its neighbours, and only just outside.

| Run | Cause of the error | Error | Ellipse | Wrong for | With the wider ellipse |
|---|---|---|---|---|---|
| Second `sky` 11201, untied | A scale 3% out, which the ellipse allowed for, and 4 m across its line | 65 m | 110 by 3.6 m | 483 s | 0 s |
| First `mixed` 9001, untied | A bent rim | 70 m | 57 by 46 m | 102 s | 0 s |
| Second `mountains` 8003, tied | A slope behind a ridge | 83 m | 79 by 63 m | 262 s | 0 s |

A 95% region is missed by one array in twenty, and an array's error lasts. With dozens of arrays whose ellipses reach 50 m, an honest map must break the promise.
No check can take such an array out, since its reports fit.

| Way | Why, or why not |
|---|---|
| Withhold an array whose ellipse reaches 50 m | That is the rim of every untied map, whose fixes are right. Not built. |
| Widen the covariance that the fixes use | They miss under 2% in these runs, and would all grow. Not built. |
| **Publish the array's 99.999% region, where that reaches 50 m** | It changes no fix. A sharp array keeps its 95% region. |

The worst of these arrays was 3.4 sigmas out, and the region is 4.8. These are the seeds that it was made on.

The widening is done when an epoch is printed, so at first it also changed the epochs that earlier releases had stored. The test of their sites caught it.
Each stored epoch now says whether it is widened, and one that does not say is not.

## Vague newcomers

With the gate deciding what is published, the search need not also refuse a vague newcomer. Placed unpublished, it helps to locate the sounds beyond the rim. `quiet` after 400 s, seeds 1 to 14:

| A newcomer's largest sigma | Arrays calibrated, mean of 60 | Fewest | Worst error |
|---|---|---|---|
| 13 m | 37.5 | 13 | 22 m |
| 20 m | 43.7 | 13 | 20 m |
| **26 m** | 47.6 | 32 | 19 m |

An array that had a place keeps 13 m, since a vaguer fit cannot tell a move from a turn.

## Young maps

In the first ten hours of `rollout`, 0.3.0 missed over 10% in some stretches of two hours. Its docs put that down to a small frame's error of scale.
With the ellipse's allowance for thermometers, the worst of 45 such stretches (seeds 1 to 9, without ties) missed 5.0%, and the next 3.5%. No array was wrong. The gate has no part in that.

## The flags were not made one enum

The plan was one enum for an array's life. Only `shown` and `provisional` are stages of one life, and the gate alone advances them. The others hold at the same time as any stage: `withheld` is about the frame,
`unsurveyed` is work to do, `inherited` is where a prior came from, and `fresh` belongs to a clock. An enum of their products would be longer than the flags. The changes of life are now methods of
the chart (`place`, `show`, `start_clocks`, `withdraw_clocks`, `unplace`), but the solves and filters still write their estimates into it directly.
