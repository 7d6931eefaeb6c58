# Two real data sets

## Pittsburgh: the bench had left out the air

Our RMS error was 5.50 m, against 5.18 m for plain least squares on the vendor's grouping. At four of six points the residuals fell by about
15 ms over 900 m: the city's air was 1.5 m/s faster than the airport's thermometer said. A site tracks its air from its sounds, and the bench did not.

| | RMS | Misses | With the survey's 2.5 m |
|---|---|---|---|
| the airport's air | 5.50 m | 7.9% | 0.5% |
| speed tracked | 5.30 m | 30% | 0.5% |
| speed and wind tracked, every shot at full weight | 5.28 m | 82% | 2.8% |
| the same, with repeats from one spot discounted, as on a site | 5.03 m | 79% | 0% |
| **and the wind fading, as a site's now does** | 4.95 m | 77% | 0% |

The last is simply the product's tracker, with no constant set for these points. We did see each figure before taking the next step, though.

It is six trials, not 215, and the survey alone accounts for 3.5 m, so the lead over 5.18 m is not significant. Three points got better than the baseline and three worse.
From one spot a wind cannot be told from the paths' own delays, so it absorbs some, and the learned noise shrinks. That is why the ellipses now
hold the surveyed point only with the survey's error. With the locator's later changes it is 4.94 m, over all 215 shots.

Not taken: a looser prior on the height, since the sensors are on roofs, gained 0.2 m more in a refit, and would be a fit to a city. Plain least squares in place of
the Student-t law lost 0.04 m, and the learned share of late picks is at its floor, so a one-sided loss has nothing to work on.

## SUSTech: the scale is in the recordings

The layout comes out 1.26 times too large. Is that the solver's bias?

| Times | Directions | Scale |
|---|---|---|
| recorded | recorded | 1.26 |
| recorded | the survey's | 1.16 |
| the survey's | recorded | 1.06 |
| the survey's | the survey's, with noise of the recorded size | 1.00 |

With no solver at all, the recorded time differences are 1.19 times the survey's, and 1.09 to 1.34 in every run. 1.19 × 1.06 is 1.26. The excess is
in jumps of 1 to 3 ms, mostly at two arrays, which look like a later peak of the correlation.

We had guessed at noise in a regressor, with too small a stated sigma. Stating 0.15 to 2 ms gave 1.26 to 1.22, and a Cauchy law 1.19. So the solver
is not biased, and there is nothing in it to cure. The lesson is that of [the unseen scale](unseen-scale.md): a delay that grows with range passes for distance.

## Pittsburgh's FP8: echoes that taught a hurricane

Release 0.7.0 found 25 of FP8's 36 shots, with a median semi-major of 139 m, where 0.6.0 found all with 17.5 m. Its epochs showed why: the wind's sigma
went from 2.4 to 25 m/s at the seventh shot, and on to 75.

A lesson ended between a shot and its echoes. In the next one nothing explained those, so they made a sound 120 m away, which was kept. That was
harmless until eb575016 gave a sound's wind a prior with heavy tails. Such sounds then took winds of 30 to 320 m/s, and the site's spread of winds followed.

| Change | FP8: found | Median semi-major |
|---|---|---|
| None | 25 | 139 m |
| A lesson takes the unmatched reports that follow its sounds at the same arrays, alone | 36 | 17.2 m |
| A sound that needs a wind over 25 m/s says nothing of the air, alone | 36 | 18.6 m |

Both are kept, since the first removes one source of false sounds and the second bounds the harm of any. Neither has a constant that was set on these shots.

To see what else other places might meet, each point was replayed three more times, without three of its sensors and from a later start. FP8 then had
medians of 41 and 89 m. A first line of six reports is widened for echoes, and was revised only if the fit's own variance fell by a quarter, which far arrays
seldom achieve. A fix on times alone is now revised when its published ellipse would shrink. All 21 replays then have 13 to 23 m, and find 593 of 595 shots.

We had guessed at the guards against volleys and tails, since most of 0.7.0's changes were there. Reading the epochs took less time than one step of a bisection.

Taking every unmatched report that followed a sound also took parts of a volley's next shot, and one world of volleys gained a ghost. Only reports with
no direction are now taken. Where there are directions, the bound on the wind is the guard. Sparing only those that point as their array's last report did let a world of birdsong gain a line.
