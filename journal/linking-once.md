# Linking a district once

The first sections describe commit ed1d72f2, which was not shipped. [The last](#as-it-was-shipped) says what came back for 0.8.0.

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

## As it was shipped

One district read 2,800 arrays of `simulate province --uneven`, with eight ties, and each round took its real CPU time on a whole core.
The machine's load was 25 to 55, and equal work varied by a fifth.

| CPU seconds until 90% are in one frame | Seed 64 | Seed 71 | Seed 61 |
|---|---|---|---|
| Release 0.7.0 | 137 | 182 | 172 |
| The probe and the faster kernels, with the grid of heights and a vectorised covariance | 55 | | |
| Passes sampled by useful reports | 35 | 56 | 44, on a quarter of a core |
| Showing what resection added between the first two passes | | 35 | |

Seed 71's first map had 88.7% without the last step, so it needed a third pass. That step also includes publishing before any further search.

| Other change | Its own effect |
|---|---|
| Confirming places on plain sounds | Small samples had left 99% of the arrays provisional. Their reviews took 11 s in the next 100 s. The trial takes about 1 s. |
| A shorter step where a solve swings | It was meant for a first pass from fixes that took 18 steps, of which 14 swung. No gain was shown, and a test of a ridge with one pass then failed, so it was dropped. |
| The grid of heights | `survey` fell from 2.2 to 0.3 s in the geometry benchmark. On three worlds of `mountains`, median errors were 5.1, 1.7 and 3.4 m, for 5.1, 1.7 and 2.9 m, with four cells to a path. Those blunted a sharp crest in `test_crests`, so there are six. |
| The stitch without index checks | Its kernel went from 0.35 to 0.13 s. With one survey fewer, a solve of 76,000 observations takes 1.4 CPU seconds, and GTSAM's best 5.5. |
| A looser linear tolerance while the sigmas are spread | It saved nothing, and was dropped. |

**The price** is time on even ground. On 1,300 even arrays with ridges, the probe held linking from about 55 to 96 s, and 90% came at 139 s for 110 s, with
a third of the CPU. A threshold of 4% for 3% linked a test world with a quiet side too early, with 141 of 240 arrays, and was dropped. In a chorus the probe never passes, so the first try comes at 200 s.

### What stands in the way

A first map costs about 12 ms an array, against a floor of 4 to 5.

| Of 35 s | Seconds |
|---|---|
| Probes | 2.5 |
| Linking: fitting candidates, the screens, the pose graphs | 12 |
| Matching reports, twice | 5.5 |
| Adjusting | 5 |
| The covariance | 3 |
| Resection, lessons and trials | 6 |

The next four minutes cost 50 to 60 s more. Two further passes take 20 s, and searches for quiet arrays 10 to 15 s, most of which fail.
A solve of only the newcomers was not built. They are scattered, so about half of the map hears their sounds, and the steps that adopt
a solve also restate the air, the scale and the crests, which half a map would bias.
