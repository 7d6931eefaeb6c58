# Splitting a solve into regions, and stitching them

## The problem

A park has 20,000 arrays and 160,000 shared unknowns. No process may grow with the square of that, or pass 2 GB.
A border must be as accurate as the inside, and the answer within 10 cm of one joint solve.

## What the sources changed

Only abstracts and excerpts were opened.

- Del Rio and Oliveira, "On the Helmert-blocking technique" (2015, doi:10.1098/rsos.140417): a large network is
  adjusted exactly by combining blocks. So each sound belongs to one region, and the regions' systems are summed.
  Their blocks are written out and factored. Ours are not, for the reason below.
- Nataf, Xiang, Dolean and Spillane (2011, doi:10.1137/100796376): one-level methods stall as subdomains multiply,
  and a coarse space cures that if it holds the subdomains' low modes. So the stitch holds every motion that costs
  a patch nothing. That includes slopes of offset and of drift, because a wind makes those free.
- COLMAP's hierarchical mapper merges independent overlapping models. Its manual, as quoted in a tutorial, advises
  more bundle adjustment afterwards. So we expected similarity fits to leave seams, and they do.

## What was measured

`python -m bench.stitching WORLD`, on `fernmoor` and `park` with seed 1, 6.25 sounds an array, true grouping with 4%
echoes and wrong matches. The start is off by 15 m, 5° and 20 ms, 3% too large, and bent by 200 m. One thread of a
busy 32-core EPYC, so times move by a third between runs. The rivals are in `bench/alternatives/stitchers.py`.

| Arrays | Way | Time | Peak memory | Rounds | Shape error | Border / inside | From the joint solve, median / p99 |
|---|---|---|---|---|---|---|---|
| 800 | one joint solve | 17 s | 775 MB | | 1.11 m | 0.79 / 0.75 m | |
| | similarity fits | 0.8 s | 274 MB | | 4.76 m | 1.54 / 0.77 m | 4.8 / 14 m |
| | no stitch | 5.7 s | 294 MB | 1,519 | 1.11 m | 0.80 / 0.75 m | 0.16 / 0.31 m |
| | overlapping regions + stitch | 6.8 s | 901 MB | 44 | 1.11 m | 0.80 / 0.75 m | 0.02 / 0.07 m |
| | **arrays + stitch** | **0.46 s** | 293 MB | 53 | 1.10 m | 0.80 / 0.75 m | 0.006 / 0.04 m |
| 5,000 | one joint solve | 494 s | 4,910 MB | | 1.05 m | 0.62 / 0.62 m | |
| | similarity fits | 7.4 s | 275 MB | | 3.68 m | 0.83 / 0.66 m | 3.7 / 15 m |
| | no stitch | 68 s | 515 MB | 2,833 | 1.15 m | 0.62 / 0.63 m | 1.1 / 2.0 m |
| | overlapping regions + stitch | 55 s | 5,816 MB | 111 | 1.05 m | 0.62 / 0.62 m | 0.07 / 0.15 m |
| | **arrays + stitch** | **5.6 s** | 513 MB | 148 | 1.05 m | 0.62 / 0.62 m | 0.05 / 0.11 m |
| 20,000 | similarity fits | 31 s | 354 MB | | 17.1 m | 1.31 / 0.72 m | |
| | **arrays + stitch** | **28 s** | 1,588 MB | 112 | 1.39 m | 0.61 / 0.62 m | |
| | the same on 4 workers | 15 s | 1,027 MB, and 389 MB a worker | 112 | 1.39 m | 0.61 / 0.62 m | |

"Border / inside" is an array's error against its neighbours'. Traffic to the workers is 20, 259 and 922 MB a solve.
The joint and overlapping ways were not run at 20,000. Both write the matrix out with SciPy's sparse products and
refactor it, which a tuned version would do faster. GTSAM is that tuned version: 2.8 s at 800 arrays on an easier
problem, against our 0.50 s in the same run (`bench/peers/geometry.py`).

## The choice

The plan was dense solves of overlapping regions plus one coarse piece a region. A prototype needed 8 rounds a step
that way. But a region with its margin has 2,400 unknowns, and factoring four of them costs more than our whole solve.

An array shares sounds with some 60 others. So solving each array alone already removes every error shorter than
about a kilometre, and overlap adds almost nothing: 44 rounds against 53. What is left is carried by a finer stitch, with
patches of 16 to 28 arrays. Nothing then needs the reduced matrix itself, only its product with a vector, which costs
26 ns an observation. Regions now only share out the work, and the answer is the same bits on any number of workers.

## A slow, dead or silent region

- A region with no evidence has no rows, and holds up nobody (tested).
- A dead or stuck worker costs the solve in hand. The pool reports it, and starts afresh for the next (tested).
- A slow worker slows that solve, because each round waits for all. Similarity fits are better here, and only here.
  Once a large frame is published, its solves run aside, and epochs go on: see [solving-less.md](solving-less.md).

## Wrong guesses

- **One preconditioner for a whole solve.** While the sigmas are spread, the weights change tenfold. Keeping the first
  one took 101 rounds against 49. It is rebuilt when the spread changes, or after a step of over 30 rounds.
- **Damping is enough to fix the gauge.** A stale stitch takes its old free turn for a cheap direction. Steps swung the
  frame by 0.04 rad, and a grove needed 15 steps, not 6. A test then caught a 100 m slide. Five rows now brake the
  frame's middle. They cost nothing, because those motions are free.
- **The residual tells when to stop.** Not on two lobes joined by a strip: the hinge hides from the preconditioner, and
  a loose solve left its angle near the start's. The last step is now solved far tighter, and small sites get small patches.
- **Numba's `fastmath` or forced inlining would halve the product.** Neither gain could be told from the machine's noise.

## Left open

Four workers give only 1.9 times at 20,000 arrays: the stitch is factored and solved in the caller. It is the one part
that grows faster than the site, and it would be the first to give on the way to 100,000 arrays.
