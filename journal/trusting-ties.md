# Trusting ties only as far as they were checked

**Problem.** Each tie was believed to its stated accuracy, and apart from all the others. Ellipses missed in five ways: phones share a bias; fewer than four
ties hide a blunder; no sound shows a move that all arrays share; a quiet forest leaves its ties unchecked for days; and nothing checks an untied map's thermometers.
In each case two histories give the same input, so the answer is a wider ellipse or a stated state. The work was to pay as little as possible for that.

Seeds below 100, and 2003 and 8003, were used for tuning. Those from 26000 and 31001 were not.

## The shared bias

To try rules quickly, we kept five epochs and their sounds from each of 14 untied replays, and tied them afresh with drawn ties. Cells are for `fernmoor` 1 of the first
generator: the mean misses, and the median semi-major. The bias is 4 m where it is named.

| Rule | 8 honest ties | 8, biased | 800, biased |
|---|---|---|---|
| 0.5.0 | 0.2%; 11.4 m | 0.7% | 18.5%; 7.0 m |
| A sigma of 3 m as the floor of the shift's variance | 0.1%; 12.2 m | 0.3% | 0.6%; 9.2 m |
| **The same as the floor of the ties' whole covariance** | 0.2%; 11.8 m, on twice the draws | 0.6% | 0.5%; 9.2 m |

Eight ties already have a margin of 2.25, which holds such a bias: 4 of 280 draws failed. The first rule paid for it twice, where 15 m is promised and
often nearly reached. With a bias of 6 m, 800 ties miss 2 to 4%, so that is about the limit. Both rules include the measured bending, below.

| Whole replays of 420 s, seeds from 31001, both generators | Misses | Final semi-major | Recall |
|---|---|---|---|
| 800 ties, biased by 4 m: 0.5.0, 6 worlds | 6.8-20.8% | 5.7-7.9 m | 99.87% or more |
| The same now, 20 worlds | 0.4-0.8% | 8.5-10.8 m; 15 worlds are under 10 m | 99.87% or more |
| 8 ties: 0.5.0, 6 worlds | 0.2-0.4% | 10.2-13.8 m | 99.87% or more |
| The same now | 0.2-0.4% | each within 0.1 m of that | the same |

## Bending, measured

One tie's noise is about 20 m² and the allowance for bending about 3 m², so single misses say nothing of it, and what they seem to say depends on what the phones claim.
The map is now cut into patches of up to 16 arrays. A patch's mean has a sixteenth of the noise, and the scatter within patches measures that noise whatever is claimed.

With 800 ties, the floor alone would give `fernmoor` 1 about 10 m, by adding the variances; with this it has 9.2 m. The gain is large only where the allowance is:
the two lobes of `weather` 1 went from 71 to 37 m, with no more misses. Mountains kept their 16 to 24 m, and missed at most 2.1% with the bias.
Eight ties measure next to nothing, and a patch without a tie keeps its whole share.

## Fewer than four ties

For each tie, the fit is repeated with that tie's sigma raised by 22 m, and the ellipse holds all those fits' ellipses. Cells are the sites of 200 fresh ones that are tied and
miss over 5%, and the median semi-major of the ties' part.

| One tie is out by | Two ties: before | now | Three: before | now |
|---|---|---|---|---|
| nothing | 2; 28 m | 0; 104 m | 1; 22 m | 0; 43 m |
| 30 m | 145 | 0 | 37 | 2 |
| 60 m | 152 | 0 | 19 | 3 |
| 150 m | 88 | 88 | 6 | 3 |

- **Replacing the older rule of odds by this** lost: three ties with one 150 m out failed 25 sites, against 5. Both stay.
- **A sigma of 19 m** left 12 sites of 200 failing with two ties.
- **Islands.** We first widened every frame that had under four ties. Six tied `islands` worlds went from 19-30 m to 26-82 m, and eight ties must give 50 m.
  A frame of a site that has four ties in all was then `unconfirmed` instead, and those worlds had 22 to 35 m. But that left a blunder uncovered, and a wide ellipse is better than a wrong one.
  So every such frame is widened again. Of six fresh worlds (seeds 61001 to 61003, both generators), three went from 20-31 m to 56-87 m and now break the target of 50 m. The others stay at 19 to 20 m.
  Misses are 0.2 to 0.4% and recall at least 99.3% either way. `tests/calibrate/test_tying.py` tests a blunder of 60 m in 24 directions.

## Moves

A rehanging of most arrays adds a shared move with a sigma of 22 m, until a later tie is in use. A sigma of 10 m would cover a move to the next trees, but such a
rehanging is rare, the crew is on the spot with phones, and one tie ends the doubt.

The plan was to replace the search for eras by the operator's word. But an operator who says nothing then gets old and new ties averaged, which was
[the first bug](bugs/old-and-new-ties-averaged.md). So the search stays, and only decides whether to cover two places. The word `moved` decides whether to cover one.

## Ties in a quiet forest

Ten `forest` worlds, half of them with test sounds. An array is wrong if it is `calibrated`, over 50 m out and outside its ellipse.

| An array is `calibrated` once sounds fit it from | Worlds with a wrong array | Arrays calibrated at the end |
|---|---|---|
| no spot | 10 | 90-100% |
| 3 spots | 3 | 23-98% |
| 4 spots, and twice as many as misfit | 1 | 17-97% |
| 6 spots, likewise | 0 | 7-92% |

We took four for the state and seven for the array's wide ellipse, since what passes four is a small blunder. One of 12 fresh worlds still had a wrong array.
The shots' misses and recall do not depend on this, because an unconfirmed array is used.

## Slipped rows

Trials of matching need seven right arrays round a sound, and half a survey in no order of place leaves six. But arrays that report together are neighbours, whatever has been located.
`tied/neighbours.py` scores every run of rows by how much better the next rows' places explain who reports together. These are its best scores, in sigmas, on 42 arrays and five seeds.

| Reports | No slip | Half the rows slipped, in no order | The same in order of place |
|---|---|---|---|
| 105 shots in 70 s | 0-0.1 | 13-18 | 5.7-9.7 |
| 30 shots, 100 s apart | 0-0.1 | 11-16 | 5.8-6.9 |
| 10 shots | 0-0.7 | 5.5-7.4 | 3-4 |
| rain, and at most 7 shots | 0.6-3.1 | under 3.2 | under 3.1 |

The threshold is 6. Its ends may be a row out, so the trial of matching, which is exact, goes first. Finding the slip did not by itself correct the feed: on one grove
15 live events still rested on rows that had been set aside. Having those events checked left none, and took final misses from 5.8 to 3.0%.

## Thermometers

The allowance for no thermometers at all is 1.9% of scale, which would make untied ellipses 3.6 times as long. A closed box in the sun reads up to about 15 °C high, which is 1.3%,
and we took that. Untied `saws` went from 20 to 45 m. Ties are still judged by the old 6 °C: with the looser scale, two ties with one 150 m out failed 172 sites in place of 92.
