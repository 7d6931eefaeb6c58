# Finding a crack in the map

## The problem

On `fernmoor` seed 1, twelve neighbouring arrays were published 75 m and 0.65 s out, from the cold start to the end. They agreed with
each other, so they located their own copy of every sound: 1.8% of events were published twice, and 1.4% of arrays were called
calibrated while over 50 m out. A park had once torn along 15 km in the same way.

Our first thought was to look at residuals across the crack. There are none. A report that does not fit is never matched.

## What shows it

Neighbours share about half their sounds, and across a crack a few in a hundred. So two arrays are *bound* if they share a fifth,
and neighbours with no path of three bonds between them are suspects. A ridge gives suspects too, and dropping one side of a ridge
would only make it join and be dropped again. A crack also gives twins.

| Test for twins, on that island | First found |
|---|---|
| The merger's count of coincidences by 500 m squares | at 226 s; missed at 90, 94 and 122 s |
| **Eight pairs from different spots that differ by one step, to 40 m and 0.1 s** | at 90 s, before the island was published |

The squares cut some 25 twins into piles too small to count. Here the two banks are known, so the step itself can be compared.

One rule covers an island and a slit: each array goes to the suspect that it is fewer bonds from, as far as the way round the crack
is long. The smaller side is dropped, and resected again. Taking the first confirmed pair dropped 45 arrays where 12 were wrong, since
a newcomer was bound to both sides; the smallest side of all confirmed pairs is now taken. An audit costs 0.02 s at 800 arrays and
0.5 to 0.8 s at 20,000.

Not built: handing the twins to the solver as single sounds, to pull the crack shut. Under a robust loss each bank is the other's outlier.

## Limits

- A slit has been tested only on a made-up lattice, where 121 of 400 arrays were dropped. The torn park could not be repeated.
- A crack that opens a gap wider than earshot has no neighbours across it, and is not seen.
- A smooth bend breaks no bonds. Only the bending's sigma covers it.
- An open seam looks exactly like a crack (284 arrays were named), so a frame is audited only when its passes are done.

This audit has been replaced: see [a-map-that-checks-itself.md](a-map-that-checks-itself.md).
