# A quiet reserve

## The question

A real reserve is mostly silent, with phone fixes for most arrays. What do 260,000 such arrays cost on three machines of four cores, and is a first shot located within 2 s?

`python -m bench.quiet_reserve FOLDER` starts the nodes from nothing, uploads fixes for 95%, and sends a heartbeat from each array every five minutes. Once all have been
heard and the site has settled, it counts a minute of silence, and then fires shots for a minute. Memory is the proportional set size of all of a node's processes.

## Measured

Each column is one run. The first two were together on one idle machine with 32 AMD EPYC cores, at commit d590ffe2. The third was on a crowded machine, with the mend below.

| | 20,000 arrays; one node | 260,000; three nodes | 90,000, every 150 s; one node of 8 cores |
|---|---|---|---|
| Cores on each node: while arrays are first heard; in silence; with a shot every 2 s | 0.61; 0.15; 0.55 | 2.5; 0.8 to 0.9; 1.6 | 3.8; 1.7; 1.9 |
| Memory on each node, in silence | 2.5 GB | 21 to 22 GB | 17 GB |
| Of that: cores; their backfills; districts; the node and its helpers | 0.6; 0.1; 1.2; 0.2 | 9.3; 3.0; 7.4; 1.3 | 3.9; 2.2; 9.5; 1.1 |
| The largest process | 0.6 GB | 2.1 GB | 1.2 GB |
| Tied arrays that had a place | 96% | 84% | all |
| Shots with a line; with one within 2 s of the third report | 24 and 13 of 35 | 32 and 11 of 32 | 11 and 6 of 11 |
| Median error; median semi-major | 15; 151 m | 12; 141 m | 10; 105 m |

No first line was further off than its semi-major. The reserve was not run again after the changes below.

## What gave first

**Arrays that got their homes late had no places.** A new array gets a home up to 15 s after its first report, and its district is then given its past reports. Two faults each
lost those. The district had not yet been given the array's tie, and an array with no tie must report twice. And past reports reached only the two steps, never the estimator.
Either way the array waited for its next heartbeat, which on a real site may be hours. With both faults a third of the 20,000 had no place. With only the second, 3% of them did,
and 16% of the reserve. The first test that was written for it passed with the second fault, since its late arrays happened to have the newest reports.

**Memory, and not CPU.** Three machines of 16 GB do not hold the reserve. It is cut into 18 parts by its number of arrays, each with a holder, a standby and a backfill, and
every process has tables of the whole site.

| Way | Gain | Verdict |
|---|---|---|
| No more than two districts' processes for each core | About 2.4 GB a node, by an estimate of 400 MB for each of six processes | Shipped. No site that has the machines for its peak has so many districts on one. |
| A district keeps only its own arrays' ties | 11 of 291 MB in one process, at 90,000 arrays | Not worth its code. |
| The roster is extended in place, and gateways' names are shared | 3 MB of the same | The same. |
| Half as many parts, or no standbys, on a site that has no machines for its peak | About 5 GB a node, by estimate | Not built. |

**Each new array anywhere makes a new plan,** and every district then condensed its map again, for 0.25 s. One whose arrays are unchanged now keeps its pieces. It still writes its whole map.

**A first shot is no slower on the reserve than on a small site.** (These counts include sounds that are no gunshots. See [one loaded process](one-loaded-process.md).) About two in five get a line within 2 s at every size, down to 1,500 arrays. These sites had heard no sound, so they
had no headings, and each clock rested on one or two heartbeats. The slower shots mostly came after 5 s, which is when the estimator looks at them.

## What the earlier receipts do to ellipses

Three replays of `drop`, with 80 arrays in districts of 20, had 9 of 179, 11 of 258 and 0 of 111 lines miss with them (seeds 2, 11 and 12). Without them it was 8 of 182, 13 of 252
and 0 of 111. Recall was the same, and the median semi-major within 1 m. So they change nothing measurable, but seed 2 has one more sound that misses, which takes it from 4.4 to 5.03%.
