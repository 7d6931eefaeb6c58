# Linking a district once

**Not shipped.** The code, and the documents and tests that this names, are in commit ed1d72f2.

## The problem

A province's district gets about an eighth of one of our cores once sounds are being located, and it had not mapped nine arrays in ten after 600 s.
We ran single districts of an uneven world (`province --arrays 16000 --seed 61`), and let each round take its real CPU time divided by a share of a core.
Each figure is one run on a machine at a load of 30 to 50, so allow a fifth.

On a whole core, two districts took 75 and 106 core-seconds to show 90%, in 8 and 14 solves of the whole map. On an eighth, six districts had 0 to 43% at 420 s.

## The floor

| Direct sounds heard | By half of the arrays | By 90% | By 95% |
|---|---|---|---|
| 8, which a resection needs | 22 s | 87 s | 121 s |
| 16, about which a link needs | 43 s | 161 s | 225 s |
| 24 | 63 s | 239 s | 330 s |

So the slow last third is quiet ground, and the 78 s of an even Fernmoor are no guide. Three in four of the reports of the quietest 15% are false.
The old rule linked when nine arrays in ten had sent 24 reports, which is six sounds. Resection then had to cross the quiet ground ring by ring, with a solve for each ring.

The least work for 2,200 arrays is about 7 s: 10,000 true links at 0.1 ms, 150,000 reports matched at 20 µs, one solve of 0.8 s, and 2 s for its errors.
A first map of that size now takes 22 to 25 s. The linker is 8 s of that, mostly in false partners, screens and pose graphs, and the rough pass and its resections are 6 s.

## What each change gained

| Change | Its own gain |
|---|---|
| Link when a probe finds the quiet ground ready | In three districts the largest linked frame had 41, 77 and 45% at 130 s, and 89, 95 and 88% at 220 s, for no more CPU. This is most of the whole gain. |
| Sample by useful reports, and not by all | Not timed against the old sample. With 18 useful reports in place of 70, a second pass has half the observations and shows as many arrays. |
| Half-angle products in place of sines, and a compiled comparison | Linking went from 11.3 to 8.5 s, with the same links. |
| Only directions that agree start a sound | Matching is 15 to 25% cheaper, and loses one sound in a thousand. |
| No `scipy.signal` | 0.9 s in each process, under a profiler. |
| Publish before seeking more arrays | The map comes 2 s of CPU sooner. |
| One pass for a pocket's seam | About 8 s in each step of growth. |
| A turn is heard once, at its end, and arrays learn their share of strays from the passes | A calm district takes 21 µs a report. Over its first 25 minutes it took 38 µs for 42, with rests cut from 42 to 24 s. These were not timed apart. |

With a quarter of a core until the first map and an eighth afterwards, the planner's eight districts had 89% in their largest frames at 420 s, and 93% at 510 s.
On a fresh world (6,000 arrays, seed 71, a quarter of a core), 90% came at 314 s for 377 s, and calibration took 276 core-seconds for 403.
Misses were 0.10% for 0.13%, recall was 99.95% for both, and the median semi-major was 16.8 m for 18.0 m.

**The price** is the first map. There it came at 303 s for 208 s, and 80% had been shown at 264 s. Among camps, 130 arrays that counted as a large map had 100 and 89 placed
at 300 s, for 115 and 105. In a chorus they had none, for 51. We chose the late whole map, because an early half map starts the locating that then starves its own growth.

## What failed

| Try | Result |
|---|---|
| Wait for 55 reports from nine arrays in ten | A world with few false reports waited until 216 s, though it could be linked at 128 s. Hence the probe. |
| Wait until 240 s | Two weak districts showed no more arrays. What they lacked was hidden behind hinges, or had not linked by then either. |
| Give the linker each array's newest 110 reports | The largest frame fell from 89% to 46%, and it was no cheaper. Neighbours must cover the same time. |
| Sample 70 useful reports, to stiffen a hinge | 334 arrays stayed hidden for 366, at twice the cost. The hinge is in ground that was already read whole. |
| House an unhinted array by the votes of its weak fits | 27% went to the right district. Fits of under 14 nats are 95% false. So an uneven park with no hints misses its 300 s. |
| Screen again, with margins of three edges | Districts read 1.82 times their own arrays, which is more than full margins. A threshold on a random walk gives 1.36. |
| Hear a turn in every round | A turned array was noticed after 37.5 s on average, for 39.2 s. Reading everything gives 32.4 s, and the old turns gave 37.3 s. |

## What is left

- A settled district's cost was to be halved, and was not. Ridges keep the checker alert, which doubles turns and shortens rounds. We left that, since it also proves real faults.
- A district idles from about 90 to 210 s. It could link its busy ground then, and keep those links.
- A plan still waits for the slowest round, and a solve still covers the whole district.
- Heights bow because sounds hardly constrain a wide map's curve. Nothing was changed there.
