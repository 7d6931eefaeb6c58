# Tied ellipses: too large on gentle ground, and one site that misses

**Problem.** With eight ties the median final semi-major on `fernmoor` was over 15 m on seeds where 0.3.0 had 13.6 m, and the arrays' heights were twice as far out.
On `sky`, second generator, seed 8006, the whole map was 14 m out and 11% of the ellipses missed. All seeds here were used for tuning, unless they are called fresh.

## Where the size went

The ellipse is split by subtracting the nearest array's shared error. Seed 2003, the last fifth of the run, 95% radii in metres:

| | The fix's own | Shared |
|---|---|---|
| 0.3.0 | 4.9 | 11.2 |
| with the allowances for mountains | 5.0 | 14.0 |
| now | 4.9 | 11.9 |

**We suspected the locator's ground plane, the ties' tilt and the thermometers.** The locator added nothing. Most of the growth was the allowance for ridges, 400 m × roughness².
Roughness is what a plane leaves of an array's height, so it counts knolls and the errors of the heights: 0.066 to 0.088 on this site, and 0.06 to 0.10 in mountains.
The ties of this seed also scatter more than they claim (χ² of 33 on 16), which was read as a sign of that distortion.

| Measure of ridges | `fernmoor` 2001, 2003 | Six `mountains` | `mountains` second 8003, 11 m out |
|---|---|---|---|
| 400 m × roughness² | 0.7, 1.7 | 0.7-3.7 | 2.9 |
| the same, less the heights' own sigmas | 0.4, 1.3 | 0.4-3.4 | 2.7 |
| **root mean square detour between neighbours** | 0.12, 0.33 | 0.17-1.85 | 3.6 |

Only the detour picks out the site that is really wrong. It costs 16 ms an epoch, at any size. Our first try counted each array as its own neighbour, and so read every error of height as a detour.

## The dome

What looked like worse heights was a dome, 20 to 38 m low at 3 km. Arrays hang about 3.7 m above the sounds, so all look down, and a solve that holds the two level bends the site to explain it.
0.3.0's mean of heights resisted any slope, and so hid most of that. A plane does not. Solved from the truth, cells are the heights' median error in metres:

| Sounds are held | `fernmoor` 2001 | 2003 | `sky` second 8006 |
|---|---|---|---|
| level with the arrays | 30.2 | 19.8 | 7.1 |
| 2.5 m lower | 19.7 | 14.0 | 2.8 |
| lower by a fitted amount, which came to 3.4, 4.2 and 3.2 m | 16.2 | 13.0 | 2.7 |

The fitted amount is the weighted mean of the sounds' heights, taken at each linearisation. Fitted by region, it made the regions' sum differ from the joint system. Pooling it costs a round
of messages for each iteration, and in whole replays it did no better than **a fixed 3 m**: 7.5 and 10.6 m, against 7.1 and 10.9 m. A site whose arrays are level with its sounds now gets a dish, a little shallower than that dome.
In seven steep worlds it changed the shape by under 0.2 m.

| `fernmoor`, 8 ties | Semi-major, m | Misses, % | Recall, % | Height about its best plane, m |
|---|---|---|---|---|
| 2001: 0.3.0; before; now | 13.7; 14.8; 13.9 | 0.58; 0.48; 0.51 | 99.95; 99.95; 99.96 | 6.8; 19.6; 7.1 |
| 2003 | 13.6; 17.0; 14.7 | 0.66; 0.44; 0.53 | 99.95; 99.96; 99.96 | 7.3; 14.3; 10.9 |

## Signs of unfolding, among knolls

The allowance for unfolded slopes began at a slope of 0.08. Seed 2003 has 0.083, so it got all of it, and 18.0 m, with a shape that is right to 0.9 m. On such ground the errors of the heights alone give signs of up to about 8 m.
Fading the whole term by the site's slope would leave a lone ridge on a gentle site uncovered. Taking 5 m off in quadrature left a tenth of the arrays with 15 m more.
So up to a slope of 0.1 a sign counts from 7 m, and in full from 14 m. Seed 2003 then has 14.6 m, with 0.42% misses and 99.96% recall. Four fresh `mountains` of the second generator (11402-11405) miss at most 0.5%.
Uneven `fernmoor` 7205 once measured 15.6 m, but [only 0.2 m of its width](two-slopes.md#where-the-width-is) is this allowance, and it now has 14.9 m.

## The site that misses

Its ties are Gaussian and honest. By chance their errors turn the map by 3.6 sigmas and shift it by 1.9, which is one draw in 500. What the fit leaves of them is ordinary (χ² of 11 on 12),
so no rule that reads the residuals can see it. The table has the share of 10,000 sites of 12 km² that are over 5% misses, by what their eight phones do.

    python -m bench.alternatives.tie_margins

| Rule | honest | 1.5 times worse | twice | Student-t | 2 m in common | Semi-major, m: median, p95 |
|---|---|---|---|---|---|---|
| no margin | 6.8% | 38.3% | 66.9% | 16.6% | 23.6% | 8.0, 9.7 |
| variance × 2.25 | 0.3% | 11.0% | 35.8% | 4.7% | 5.1% | 10.4, 13.2 |
| **and × the misfit, if that is over one** | 0.2% | 2.6% | 3.5% | 1.2% | 4.2% | 10.7, 14.3 |
| the same with 3 | 0.0% | 1.0% | 1.6% | 0.4% | 1.6% | 12.0, 16.3 |
| Student-t at 99%, from the residuals alone | 1.6% | 2.3% | 2.8% | 1.8% | 7.8% | 10.2, 14.7 |
| posterior mean, 80% of sites honest | 0.2% | 3.8% | 3.7% | 1.4% | 4.5% | 10.6, 13.7 |
| the same, 60% | 0.2% | 2.7% | 2.8% | 1.1% | 4.0% | 10.7, 14.3 |

The rule that we had stays. It holds 19 sites of 20 in every column. A margin of 3 would put five times as many Fernmoors over 15 m (5.5% against 1.1%), to save one site in 500.
The 80% posterior took 0.6 m off the worst sizes. But in the real fit, which sets outliers aside, phones twice as bad as they claim then failed 15 sites of 200, against 10.

With the real fit on kept maps, 1,000 fresh draws of eight ties failed none on the map of `fernmoor` 2003, and two on that of `sky` 8006. On the first, 2% of the draws give over 15 m.

**Not cured.** With eight ties, phones three times worse than they claim fail one site in ten. With four, so do phones twice as bad.
`mixed` second 8002 has a semi-major of about 70 m, for errors of 7 m. It is three islands of flat arrays, with five, two and one of the ties. Two ties cannot rule out a hillside, and that island's ellipses are 130 m.

## Has any allowance grown since 0.5.0?

Another simulator's Fernmoor went from 14.7 to 16.3 m, and its churn from 16.9 to 21.3 m. We do not have its worlds. Ours, on the new seed 9201 with 200 to 400 arrays, show no such growth.
The last four columns are the median array's parts of the shared error, as 95% radii in metres.

| World | Semi-major, m: 0.5.0, now | Misses, % | Recall, % | Ties | Bending | Relief | Doubts, unfolding and rehanging |
|---|---|---|---|---|---|---|---|
| `fernmoor` | 11.1, 11.3 | 0.24, 0.16 | 99.97, 99.98 | 7.6 | 4.4 | 1.5 | 0 |
| `churn` | 15.0, 14.9 | 0.35, 0.25 | 99.90, 99.90 | 10.4 | 4.4 | 1.1 | 0 |
| second `fernmoor` | 12.3, 12.3 | 0.40, 0.31 | 99.98, 100 | 9.1 | 2.5 | 0.8 | 0 |
| second `churn` | 11.5, 12.1 | 0.35, 0.29 | 99.97, 99.97 | 9.4 | 2.6 | 1.3 | 0 |
| third, with hills of 40 m | 20.1, 19.6 | 0.21, 0.14 | 100, 100 | 14.5 | 2.4 | 4.1 | 0 |

So on these worlds the allowances for faults already apply only where there is evidence, and the ties' own error is most of the rest. The other simulator's growth is not explained.
