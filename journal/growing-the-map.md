# Growing the map: from linked fragments to one frame

## The problem

The linker gives rough frames, and early on it gives several: 60 s of `fernmoor` seed 1 came back as 18
fragments, the largest of 130 arrays. Waiting for one frame takes 90 to 120 s on a good day, and on `camps`
it never comes (1,200 s: 169, 11, 4 and 4 arrays). Two frames that hear the same sounds publish each of them
twice, in different axes: 17 to 45% of events on `camps`. So the calibrator must grow frames, join them, and
hold back what it cannot join.

## Resection

One array against sounds that others have located. Reports and sounds vote by place (200 m cells), lag and
heading; the best three piles are fitted with soft matches under a shrinking blur.

Against true sounds blurred by 1.5 m, with no hint of place, 100 arrays each (seed 1):

| Reports | `fernmoor`: placed, wrong | second generator | `camps` |
|---|---|---|---|
| 20 | 8, 0 | 54, 0 | 18, 1 |
| 45 | 54, 0 | 93, 0 | 64, 1 |
| 90 | 92, 0 | 100, 0 | 87, 0 |

The median error was 0.7 to 3 m, and a search of all Fernmoor costs 15 to 35 ms. The votes alone do not tell
true from false (median surprise 14.7 nats against 10.0), so the fit decides.

What went wrong:

- **Scoring each stray report as evidence against.** At the edge of the map most of an array's reports come
  from sounds that nobody located. True placements on `camps` scored -87 and -64. The score now adds for each
  match and subtracts for each located sound that should have been heard; such placements score 40 to 230.
- **Choosing reports from rare directions**, to get past the camps. Rare directions are where the false
  detections are, and the chosen span no longer matched the sounds expected. It now takes up to 500 reports
  and weighs sounds by their spot.
- **Mirror images.** Sounds along one track fit an upside-down array on the other side exactly. Arrays were
  published 400 to 570 m out. Taking the best upside-down pile as a rival was not enough, since the votes often
  miss it. The mirror image is now built and fitted outright, an upside-down answer must lead by a quarter of
  its score, and the linker's upside-down arrays are resected rather than believed.

## Joining frames

| | `camps` 1 | `camps` 2 | second `camps` 1 | `fernmoor` 1 |
|---|---|---|---|---|
| Resect three arrays of one frame in the other (commit a901fc2) | 85 of 200 in the largest at the end | 79 | 83 | 272 s to 90% when linked at once; 9 CPU-s a round |
| Match sounds that both have located (commit b7cd2ad) | 191 | 192 | 189 | 87 s |

The second row also has the better resection score, and waits when the linker gives many fragments, so the gain
is not all the seam's. But the reason for the change stands alone: a resection needs about eight distinct
spots in earshot of one array, and a seam needs seven anywhere along it.

The first seam test asked for seven twins and a fair share of the sounds *near those twins*. Among 27 small
fragments (`fernmoor` seed 51) it passed by luck again and again, and built a frame 2.6 km wrong. The test is
now a likelihood ratio that also counts every sound in the overlap that has no twin.

Linking only the unplaced arrays cannot see links that pass through placed ones. While over 15% are wanting,
all are linked, and the result is laid over the known frame. That is also the way back when a whole site
reboots and no sound can be located.

## Withholding

One shared camp proves that two frames touch, but gives no turn between them. Near coincidences are counted by
the pair of squares that the two frames put them in. If over 3% of the smaller frame's sounds are shared, its
arrays in earshot of them stay `calibrating`. With the better seams, twins on the second generator's `camps`
fell to 1.2% (seed 51). A lesser frame of under 50 arrays also waits 120 s before it is first shown, since most are merged
sooner than their few sounds can prove that they touch; that took twins on seven other worlds from 2.3-6.5% to 1.3% or less.

## What is left

- A thin strip gives no seam. See [joining-across-a-strip.md](joining-across-a-strip.md).
- `camps` takes 500 to 1,100 s to reach 90%, and some seeds never do: away from the camps a tenth of the usual
  sounds is all there is. On one seed (51) one array of 154 was published 230 m out.
- An array that could be anywhere is sought over the whole frame, which grows with the site.
