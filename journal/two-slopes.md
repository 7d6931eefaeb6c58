# Ties in one plane, and the width of tied ellipses in hills

## The other slope

**Problem.** Ties in one plane look the same from above if it slopes the other way. Flat arrays give no vertical, so the fit picked a slope by chance, and stated a tilt sigma of 0.01.
The two fits agree in that plane. A hill 120 m above a slope of 0.18 is 43 m apart in them.

Every final fit is now repeated from the reversed slope. Their difference is a linear map of the arm, and it is added as one more cause of error. It counts in full while the other fit is worse
by at most 6 squared sigmas, and fades to nothing at 12. The prior on the tilt is in that misfit, so gravity rules the other slope out on sites of full arrays.

The table is for the hillside of `tests/calibrate/test_georeference.py`, on fresh seeds 11000 to 11099. Cells are the sites of 100 with over 5% misses, and the median semi-major of the ties' part.

| Ties | Off their plane by | Tilt sigma | Before | Now |
|---|---|---|---|---|
| 8 | 0 | 0.3 | 24, 14 m | 1, 46 m |
| 8 | 10 m | 0.3 | 14, 14 m | 1, 45 m |
| 8 | 30 m | 0.3 | 2, 14 m | 1, 15 m |
| 8 | 100 m | 0.3 | 1, 13 m | 1, 13 m |
| 8 | 0 | 0.15 | 8, 14 m | 1, 43 m |
| 4 | 0 | 0.3 | 25, 26 m | 4, 55 m |
| 3 | 0 | 0.3 | 32, 42 m | 12, 65 m |
| 2 | 0 | 0.3 | 22, 279 m | 12, 285 m |

Two or three ties leave a range of tilts that two fits do not describe. But they also leave about all of the 25 m that is allowed for flat arrays. With that added, none of 200 sites failed, before or now, so the test begins at four ties.

**What failed.** With the other fit put two sigmas out, 5 and 9 sites failed with eight and four ties, since the ties' own error comes on top. Even odds give root two, which is kept. Ten steps in place of three gained nothing.
Where only one slope fits, the second fit walks back to the first, and what was left of that walk added up to 5 m. So it counts only if its plane still slopes the other way.

## The crest shift on the Earth

Tracing the widths showed a fault. The allowance for a swung slope was computed in the frame's own axes, and added to a covariance in east and north without being turned.
Of the five worlds traced first, three had headings near half a turn, which hides it. It also showed tied `mountains` 8003 (second generator) wrong again, with three arrays 80 m out for 262 s.
Their errors lay along their shifts, at about four times the size.

Each rule was tried on the kept epochs and lines of one replay. Cells are the median final semi-major in metres, and for 8003 the wrong arrays summed over its 34 tied maps.

| Rule | `mountains` second 8003 | second 1004 | `mixed` first 9002 |
|---|---|---|---|
| before | 29.2, 46 wrong | 48.5 | 46.7 |
| turned with the frame | 29.2, 41 | 48.3 | 46.7 |
| and the worst shift of the nearest four | 29.5, 12 | 50.7 | 50.8 |
| and the share that ties leave, at least a quarter | 29.5, 12 | 49.5 | 44.5 |
| and 1.3 times the variance (with a tenth aside, where 0.15 was kept) | 29.6, 0 | 50.0 | 45.3 |
| each array's own shift, with twice the variance and that share | 29.5, 7 | 48.5 | 44.0 |

The fifth is kept, and the sway now adds only what the worst shift leaves of it. **The factor of 1.3 was chosen on 8003**, whose worst array is still near the edge of its ellipse.

Whole tied replays follow, as semi-major, misses and recall. All are tuning seeds.

| World | Before | Now |
|---|---|---|
| `mountains` second 8003 | 29.1 m, 1.42%, 99.81%; wrong for 262 s | 29.3 m, 0.78%, 99.81% |
| second 9002 | 22.3 m, 0.20%, 99.90% | 23.0 m, 0.22%, 99.90% |
| second 1004 | 48.3 m, 0.23%, 99.94% | 48.2 m, 0.22%, 99.94% |
| `mixed` first 9002 | 46.2 m, 0.22%, 99.78% | 43.4 m, 0.26%, 99.78% |
| first 9001; recall is in rain | 54.4 m, 0.43%, 84.29% | 61.5 m, 0.36%, 84.29% |

`mixed` 9002's twins went from 0.93% to 1.03%, over the limit of 1%. The rise is in saws' and vehicles' incidents. It was the same with a least share of a half, and its cause was not traced.
Eight fresh tied `mountains` of the second generator (11501-11508) met every Must of right answers, with 18 to 39 m, 0.14 to 0.37% misses and a recall of 99.88% or more.

## Where the width is

We had blamed the allowance for unfolding. Each part was taken out of the published lines in turn, before the changes above. Cells are the median final semi-major in metres.

| Tied world | Whole | Without that allowance | The fix's own |
|---|---|---|---|
| uneven `fernmoor` 7205 | 15.0 | 14.8 | 4.9 |
| `mixed` first 9001 | 54.6 | 52.2 | 33.6 |
| `mixed` first 9002 | 46.7 | 37.3 | 19.2 |

In 7205 nearly all the shared width is the ties' own, at 10 to 11 m. In 9002 the allowance was needless for most arrays, and a tie on the suspect slope now says so.

**9001 stays over its limit of 50 m.** Its worst arrays are already at the edge of their ellipses, so the shared part has nothing to spare. Its ties do lie near a plane, whose fitted slope
changes sign from one map to another. Covering both costs 7 m.

## What still misses

Tied `slope`, seed 1, with 60 arrays and 240 s, misses 5.1% of one kind (2.3% of all, 34 m, 99.76% recall), and fails its test in `test_hard_ground.py`, as it did before these changes.
Nearly all the misses are at its high western end, about 30 m out. The worst arrays are at 3.2 sigmas, and the eight ties miss their fit by 2 to 13 m. The map is bent into a saddle, 26 m RMS along the ground's normal, and the slope turns a third of that sideways.
Fifteen other such worlds (seeds 1 to 8 of both generators) are bent by 4 to 22 m and miss at most 0.6%, so this is a bad draw and no fault of the kind.
Once [copies of a sound](pockets-and-false-overlaps.md) were no longer kept, it missed 1.4% of all lines, and its test passed. The saddle is still there.
