# One map from cells that calibrate apart

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

Once a site is divided, each cell solves only its own ground and a margin. Its map then drifts from its neighbours' at every solve, it has
none of the ties, and ties may come or change later. Clients must still see one frame, with honest ellipses.

## What was built

| Step | Where | What |
|---|---|---|
| Seed | `site/seeding.py` | A cell starts from its parent's rows. Until it is told otherwise, it lays its map over those rows and keeps their shared errors. |
| Condense | `calibrate/stitching/pieces.py` | About 200 arrays spread over the frame, 60 on each side of each border, and the tied ones. Each name draws a fixed lot, so two cells choose the same arrays without conferring. |
| Join | `network.py` | One similarity in three dimensions for each piece, by least squares, with each cell's own scale and vertical as priors. A piece that does not fit is cut loose. |
| Tie | `stitcher.py` | The joined map goes through the code that ties an undivided one (`publishing/tie_fit.py`). The ties that agree then straighten it, and it is tied again. |
| Follow | `publishing/anchors.py` | The cell is given the places of its 200 arrays, each with the error that the stitch adds, and lays its map over them. |

## Decisions

**Anchors, not a similarity.** The plan was to send each cell a similarity. But a calibrator's own axes change at every rescale and restart,
and a similarity that arrives just after one is wrong by the whole change. Places of named arrays mean the same in any axes. They also made the seed
free: a resumed calibration is its own set of anchors. The similarity was not built.

**No memory at the root.** Each piece says which frame it was last given, so a new leader continues where the old one stopped. A map keeps the commonest of its
pieces' names whose axes still hold. That also keeps one name while the cells adopt a new one at different times. Names go by the time, since a cell's
epochs forget the names that it made itself.

**A border counts as one array.** Its errors are nearly all shared, so they do not average. The table is for maps drawn from a known truth
(`tests/calibrate/sketched.py`), bent independently in each cell, on 8 tuning seeds. Each entry is the median error, the median semi-major axis, and the worst site's misses.

| | 3 × 3 cells, untied | 3 × 3, 10 ties | 8 × 1, untied | 8 × 1, 10 ties |
|---|---|---|---|---|
| A border counts as up to two arrays | 3.9 m, 27 m, 12.2% | 3.5 m, 11 m, 1.5% | 17 m, 65 m, 0.2% | 6.2 m, 23 m, 0% |
| As up to one (kept) | 3.9 m, 27 m, 5.3% | 3.6 m, 12 m, 0.1% | 17 m, 83 m, 0% | 6.5 m, 27 m, 0.2% |
| As up to one, and ties do not straighten | the same | 4.1 m, 13 m, 1.3% | the same | 16 m, 90 m, 0% |
| Kept, on 12 fresh seeds from 11000 | 3.7 m, 27 m, 0.2% | 3.7 m, 12 m, 0.4% | 20 m, 84 m, 0% | 6.7 m, 31 m, 0% |

Real cells agree far better than these, because both sides of a border solve from the same reports.

**Ties straighten the stitch.** The first version only placed the joined map. On `weather` (seed 3), two lobes joined by a strip, it was 11.4 m out with
42 m ellipses, against 6.6 m and 22 m for one calibrator. The second and third rows above show what straightening gains on a chain.

**A weak border is used, but joins nothing.** At first it was left out unless its pieces were one frame already. The second round then had more borders than
the first, and moved a cell by 0.7 m for nothing.

**The root's old map follows.** It serves the history from before the division, so it is given anchors too whenever ties or names change.

## Against one calibrator of the whole

`python -m bench.stitching`, fresh seeds, at the end of each run. Each entry is the median error, the median semi-major axis, and the share of arrays outside their ellipses.

| World, arrays, cells, seed | One calibrator | Cells | Borders apart (median, 95%) |
|---|---|---|---|
| `fernmoor`, 700, 9, 11001, before its ties | 0.7 m, 39 m, 0% | 0.8 m, 39 m, 0% | 0.2 m, 0.7 m |
| The same, tied after the division | 2.6 m, 9.9 m, 0% | 2.5 m, 10.9 m, 0% | 0.3 m, 0.7 m |
| `churn`, 400, 4, 11004, tied before | 2.6 m, 8.5 m, 0% | 2.5 m, 11.3 m, 0% | 0.5 m, 1.3 m |
| `mountains`, 300, 4, 11003, tied after | 3.6 m, 33 m, 0% | 3.5 m, 43 m, 0% | 1.4 m, 2.6 m |
| `flat`, 300, 4, 11005, tied after | 2.4 m, 16 m, 0% | 2.7 m, 30 m, 0% | 1.7 m, 2.6 m |
| `weather`, 400, 4, 11002, tied before | 3.0 m, 18 m, 0% | 3.0 m, 32 m, 0% | 8.5 m, 37 m |
| The same, once cells are given their agreed ties | | 2.8 m, 26 m, 0% | 1.3 m, 2.4 m |

The last row is no longer a fresh seed, and is the only one measured with that change. A cell that held the strip between two lobes had solved it again without
the ties that had straightened it, and a lobe swung by 30 m. Arrays that moved are not scored. Tied ellipses are wider than one calibrator's, most of all for flat arrays,
because a cell's possible distortion is counted both in the cell and in its borders.

In a real site of three nodes and three cells, started cold with 300 arrays, eight ties given after the division put every array in one tied frame within 15 s.

## Cost

For 40 sketched cells of 6,500 arrays with 40 ties, a cell condenses in 0.14 s and sends 67 kB, the root fits in 0.44 s, and a cell is told 10 kB. The result is 4.5 m
out, with 13 m ellipses and 0.07% misses. The root fits nothing while the answers stay the same, and tells a cell only of a real change.

A calibrator of 6,500 arrays at 5,100 reports a second took 0.36 of a core over its first 480 s, of which association was 41%, two solves 21% and the
checker 12%. In a cell it now has no pool of workers, and its first solve waits for 200 to 400 reports an array, staggered by cell. It then took 0.27.
Both figures are from a machine loaded to two or three times its cores, and only the first was under a profiler. The gain is mostly the later solve: rounds
took as long without slices as with them. Listening to only a part of the time would halve the rest, but the mender would count the unheard reports as misses.

A parent whose 300 arrays had all left published nothing in 1,200 s, and took 1 CPU-second. With half gone, those became silent, no fault was declared, and no ellipse missed.

## What is left

- Frames are merged only within a cell. Two that were apart at the division join only if one cell hears both. On `weather` (seed 3) one calibrator joined
  the lobes by 960 s. Cells joined them by 1,380 s in one run, and not by 1,800 s in another, where 2.8% of the ellipses missed.
- A cell that does not fit loses its latitude and longitude, unless it has two ties of its own.
- Each cell keeps its own site time on the service's clock, so two cells may date one sound up to about 0.3 s apart.
- A frame that a cell takes into a stitched one does not rename it, so the sounds that both had published are not looked at again.
- After a change of the root's leader, nothing is renamed until every cell has answered once. So first ties wait for a cell that is down.
- Every cell is sent all the ties in each round.
