# Cutting a site into districts with no geography

## The problem

Districts need to know which arrays are neighbours before there is a map. With ties that is a matter of halving. Without, the only sign is which
arrays hear the same sounds. The linker's signatures cost 45 ns a pair, which is 1,500 core-seconds for the reserve. An earlier trial had set its
thresholds from the truth, on even traffic. On an uneven park, 40 s gave a tenth of the arrays 6 reports or fewer, and a twentieth 80 or more.

## What was tried

Seeds 1 (20,000 arrays) and 2 (9,000) were used for tuning. `docs/internals/districts.md#cutting` has other seeds.

| Option | Result | Kept |
|---|---|---|
| Signatures alone, at a false rate of 1e-5 | After 80 s only 47% of the quietest quarter had a true partner, against 91% of the busiest. At the reserve each array would also have 2.6 false ones. | no |
| Counts alone as a first filter, at 10 ns a pair | At a false rate of 1% and 40 s, it kept a true partner for 43% of the quiet arrays. With bearings it was 79%. | no |
| The linker's fit on each array's best partners, at 50-75 µs a pair | Above 20 nats there were 4,213 true edges and 28 false, of 16,000 fits. It works alike in quiet and busy ground. | yes |
| A threshold from decoys | It came to 17-20 nats. The true false rate was about 0.4-0.7% where 0.3% was asked. | yes |
| Pivots, then a search nearby | With gateways, comparing took 1.4 s at 20,000 arrays, where all pairs would take about 9 s. At the reserve it took 193 s. Multiplying only the ring's cells in use is part of that gain. | yes |
| 8 partners, and 4 nearby | Too few: districts of the 9,000 read 2.06 times their own arrays. With 16 and 16, and only sure edges to make triangles of gateways, it was 1.56. These two were not measured apart. | 16 |
| Margins of two edges | They held 6-15% of the arrays within 400 m. With the denser graph and whole gateways they hold 45-75%. | whole gateways |
| Triangles among unfitted partners | Partners with five common neighbours were still 15-22% false. A volley that happens to match another makes whole cliques of false pairs. | no |
| Rings of 96 reports | With no hints, the largest connected set of the 9,000 held 33% at 120 s. Rings of 192 gave 81% at 200 s. | 192 |
| An island founds a district once its ring is full | Busy clusters founded up to 79 tiny districts in the first minutes. | after six screens |
| One edge moves a lost array, and not two | Of 40 new or carried arrays, 31 found a home in place of 25. | yes |
| Up to 256 partners for a small pool | That rose to at least 36, on two seeds of three. The third, a busier site, had 34. | yes |

## Wrong guesses

- I expected the graph to connect easily. Edges that a fit confirms are short, 280 m at the median, and an array has about four. That is just the
  threshold of percolation in a plane. Gateways bridge the gaps, and without them a site stays in pieces for minutes.
- I expected comparing pairs to be the cost. Up to the province it is making each array's picks (0.6 ms) and the fits.

## What was left

[a-cheap-cold-start.md](a-cheap-cold-start.md) takes these up.

- End to end, an uneven park of 9,000 ended with 47% in its largest frame, against 94% when the truth cut it at once. The late start, ten plans and
  thin first margins may each play a part. Margins widened by whole gateways gave 45%, so the other two should be tried next.
- With no hints an uneven park had 9% of its arrays homeless at 136 s on one seed, and 13% at 208 s on another. A district's own resection is a far
  stronger test than a pair's fit, so homeless arrays could be offered to likely districts.
- Every screen makes all picks again, in Python for each array. Compiling that would shorten the wait of a carried array at the reserve.
- The planner's own process takes 52 s at the reserve, which no number of machines shortens. It was not profiled.
