# Hills where no array stands

The locator knows the ground only from its arrays' heights, and they stand on the easy ground. So
[shots](bugs/hillside-shots-taken-for-aircraft.md) and [saws](bugs/saw-on-a-hill-never-reported.md) on a valley's sides were
taken for aircraft.

## Shots

The shots are volleys 120 m up a 22° slope in a quiet forest. The helicopters are the hand-made ones of `tests/locate/test_sky.py`,
in 300 starts of a locator under one.

| Option | Lost, of 263 | Helicopters' lines | Of those, far off |
|---|---|---|---|
| As it was | 65 | 2 | 2 |
| Release 0.4.0 | 8 | | |
| Seek the aircraft only well above the bang's own height | 54 | | |
| And doubt a bang for its height only where no hill could be | 40 | | |
| And forgive its misfit to the plane, against an aircraft | 16 | 50 | 5 |
| A height counts as at most 3 sigmas | 3 | 2 | 2 |
| At most 2 sigmas | 1 | 4 | 2 |
| That, with the three changes below (chosen) | 0 | 4 | 2 |

The first guess was that the rule for aircraft was at fault, since it had brought the loss. It had only exposed the prior.

The heavy tail alone was not enough, and in one place made things worse:

- Fits now rose to their true height, where `is_off_the_ground` took them for thunder. On 150 m knolls the loss went from 18 to 55
  of 100. With the same hill allowed there it is 0, and the median semi-major is 15 m, against 52.
- A rifle's muzzle kept the old prior, so on a 35° slope cracks explained the rays better, and ellipses were 2 km long. They are 65 m.
- A robust fit that starts on the plane can stay there. Starting where the rays point took the loss on that slope from 22 to 14 of 245.

## Saws

| Located, of 20 | 100 m up | The same, louder | Louder, and 160 m up |
|---|---|---|---|
| As it was | 0 | 0 | |
| The heavy tail, at 2 sigmas | 19 | 17 | |
| At 1 sigma | 20 | 19 | 8 |
| At 2 sigmas, and no aircraft once it has stayed put (chosen) | 20 | 20 | 20 |

Counting the stay from when a run last moved gave lines to 10 of 300 approaching helicopters. Their anchor is renewed as their
place becomes surer, so they never seem to move. It is counted from the anchor's own time, which gives none.

## What it cost

In `sky`, seeds 41 to 44 of both generators without ties, every run meets every Must before and after. These are medians.

| Generator | Misses | Recall | Ghosts |
|---|---|---|---|
| First | 0.37% before, 0.37% after | 99.82%, 99.82% | 0.06%, 0.05% |
| Second | 0.62%, 0.58% | 99.67%, 99.65% | 0.10%, 0.10% |

The calibrator's batches allow no hills. With them, a mirrored district took 36 s to be noticed, where 30 is promised, and a step of
the clocks was mended less well. Whether by chance or because a hill excuses the misfits of a wrong map was not settled.

## No limit of slope

A hill was first allowed only up to 35° from the nearest array, so a cliff silenced a source. These are six cliffs, from 200 m below to 600 m above an array
and 20 to 200 m from it, with 2° of noise on the shots' directions.

| Steepest slope | Shots located, of 180 | Those that miss | Saws located, of 60 |
|---|---|---|---|
| 0.7 | 38 | 7 | 6 |
| 3 | 76 | 9 | 37 |
| None, within 1.5 half ranges of an array (chosen) | 180 | 1 | 60 |

A slope of 3 was the plan, and does well at the foot of a slope. It fails where an array stands close under the source. In `sky` 41, 42 and 52001 of both generators, misses, ghosts and
recall moved by at most 0.13 points, and no hand-made helicopter that flies past gets a line.
