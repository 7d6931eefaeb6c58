# A district that shifts among detectors that are often dead

## The problem

36 arrays are dead for a second after each report, at three shots a second. Half of them are shifted by 70 m with no reboot.
In five of seven worlds, some `calibrated` array was still 26 to 59 m out two minutes later. In one, over half of the ellipses missed.

Our first guess was that the crack went unnoticed, since such arrays hear 56% of the near sounds on a right map and 43% after the shift.
That was wrong. It was found within 25 s in all seven. The two halves were then made frames of their own and joined again by a pass, which also heard the sounds from before the shift.
That put them halfway, where the next look took the crack for a ridge.

## What was tried

Cells count the worlds of `tests/calibrate/test_checker_in_crowds.py` in which no `calibrated` array is over 25 m out after two minutes.

| Answer | Seeds 1 to 12 | Seeds 13 to 18, which were not used for tuning |
|---|---|---|
| Part the group, and let a pass join it | 2 of the first 7 | not run |
| End the placements of a group that used to be held, and seek it by its reports since then | 7 | not run |
| The same with the ground round it, and only by reports after the finding | 9 | not run |
| Also examine the sounds since any slump that new clocks do not cure | 9. It never found a conflict, and was dropped. | not run |
| **In its place, widen the ellipses of such a slump, and find its arrays afresh if it recurs** | **10** | **5** |

Where the shift runs along the crack, the clocks and the wind take up most of it, and only the slump shows.
Seeds 10 and 14 still have arrays 35 to 41 m out, but with sigmas of about 29 m. In seed 2, one array is 62 m out with an ordinary ellipse. Its cause was not traced.

## Earlier attempts

These changed which misses the dead time excuses. Cells give the ellipses that miss, from a minute after the shift.

| World | Every report excuses | Only another sound's report excuses (kept) | Only for deafness | No excuse |
|---|---|---|---|---|
| The finder's seed 5, of 607 shots | 191 | 45 | 16 | 3 |
| Seed 2, of 845 | 92 | 492 | 475 | 0 |
| Seed 6, with 12 arrays shifted, of 802 | 89 | 5 | 155 | 6 |
| Fresh seeds 21 to 26, for two minutes, of 1,592 | not run | 34 | 70 | 208 |
| Shots lost in those | | 14 | 17 | 139 |
| Their mean of median semi-majors | | 20 m | 37 m | 35 m |

## The array that stayed out

A later run of seeds 1 to 18 was judged by ellipses, and for four minutes. After two minutes no confirmed array was over 25 m out and outside its ellipse. But in seed 6 one was 68 m out after four.
It had been given a new clock, which took up its shift. It then matched a tenth of its reports. Eight more audits cleared it, since they expected only its habit under that clock, and each chance match began a new run.
A fit of a move to all those reports gained 200 to 460 nats each time. An audit now tries that fit whenever an array has never been well under its present clock.

Trying it whenever the residuals lean changed nothing, since so few matched reports never lean enough.

On the new seeds 19 to 36, one world has one such array after two minutes, at 59 m. None has any after three or four.
