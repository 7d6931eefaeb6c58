# Less work for routine sounds, and vectors for the search

## The problem

The locator took 57 µs a report on a busy Xeon, against a floor of 20 to 25, and a part's holder 110. Release 0.8.0's fixes had added nothing that we could measure:
side by side, a holder of 0.7.0 took 72 µs and one of 0.8.0 took 63, which is within that machine's noise. [Earlier work](locator-speed.md) had kept every answer bit for bit.

Figures are CPU time on one uneven world of 9,000 arrays (`park`, seed 771, true calibration, a call every 25 ms). The machine's load moves them by a third,
so versions ran at once on one core, and only figures of one row compare. Shares are from `perf`, with frame pointers compiled in and large kernels kept apart.

| Work, with all that it calls | Share before | What the logs of its decisions showed |
|---|---|---|
| Searches | 22% | 36 triples and 16 starts each. A third of a start is worth fitting, and one search in nine finds a sound. |
| Readings of a line as a bullet's cracks | 15% | The world has no rifle. Readings with log odds under -12 came back above -4 in 8 of 8,700 later lines, and in none on `rifles`. |
| Judging a track again | 10% | Silence was asked of 80 arrays, of which a young sound has reached about a quarter. |
| Tracing bullets; aircraft | 6%; 4% | An aircraft vetoed 0.3% of the tracks that were weighed, and its rays were gathered once for each member. |
| Seeds of runs; pooling strays | 4%; 3% | Many of both were echoes of known sounds. |
| Calling the kernels | 3% | NumPy spells out every field of a bare record for each call. |

## What each change gained

The changes were compiled in three batches, since each compilation takes two minutes. The gain of a single change is the fall of its own share of the profile.

| Change | Of the first time | Answers |
|---|---|---|
| Triples are sieved eight at a time (`compiler/simd.py`) | 5% | The same |
| No readings or tracing under a label that has never had a bullet; none again once ruled out | 9% | Slightly narrower ellipses |
| No new verdict above log odds of 18; only the witnesses that can have delivered | 7% | |
| An aircraft's rays are gathered once; a retrigger's gap is sought at seven arrays | 3% | |
| Records go to kernels as arrays | 3% | The same |
| Vectors for songs, carries and partners; far tracks are passed over on their first cache line | 4% | |
| Likely echoes seed no run and pool no district; a track of nine gathers no more | 5% | |
| All, in three runs | 38.7 to 24.7 µs; 40.9 to 26.7; 43.2 to 29.9 | See below. |

That is 0.64 to 0.69 of the time, where 0.45 was the aim. The last run is of the final code. On `fernmoor` 8803 the locator was 89 times as fast as PyOcto's fastest setting.
The code before was 59 times, on the same machine some minutes later. Compiled for AVX2 alone, the kernels took about as long. ARM was not tried.

Seventeen busy scenarios of both generators were then run on the true map, with new seeds (9911 and 9912). In the mean, recall was unchanged, and ghosts, twins and misses moved by 0.01 points at most.
The worst worlds lost 0.16 points of recall, and gained 0.06 of ghosts, 0.09 of twins and 0.04 of misses. No median ellipse grew by over 1.3%. They took 0.56 to 0.83 of the time, with the least gain in rain.

## What failed

| Tried | Result |
|---|---|
| The shortcuts everywhere | A quiet site got a ghost among a volley's shots, and a run of birds. Odds are inflated where strays are rare, and silence is what refutes them. So the shortcuts apply only where sounds are routine. |
| One step for the fit with no cracks | It starts from a fitted bang, so it seemed to need no more. On hills it does: ellipses grew, and rifles' lines missed 7.6%. |
| Fitting only starts of ten times the merit | Recall fell by 0.4 points in crowds and in rain. |
| Searching only from reports that gain under 3.5, and not 5 | Recall fell by 0.2 points in crowds. |
| Giving up a bullet's fit after its first steps | To keep 99% of the readings that matter, three quarters of all must go on. |
| LLVM with no unrolling | 22% slower. That suggested that more would gain. |
| More inlining and unrolling; a second pass with the SLP vectoriser; lengths known to be positive | Within 1%, each. |

## What stands in the way

No kernel is over a tenth of what is left. `compare` is 9%, and is a chain of four roots and nine divisions. In vectors it would have to gather thirty fields for three or four members.
About a fifth is waiting for the rings and reports of near arrays. An index of recent reports by cell would replace those with a few scans. It was not built.

## The wait

On that world the locator's own wait is 222 ms at the 99th percentile. The wait in crowds is no part of that: with none it is 222 ms too. Without readings it is 206 ms.
Publishing at even odds gives 204 ms, for twice the ghosts. The rest is sounds whose first three reports do not convince.

The wait in crowds does matter there. These are the second generator's `crowds` and `camps`, seed 8802.

| After 0.12 s, a first line needs these log odds more for each unit of crowding | Waits over 200 ms | Ghosts in `crowds` |
|---|---|---|
| 5, as before | 32%; 3.4% | 0.75% |
| 3.5 | 22%; 2.5% | 0.75% |
| 2 | 14%; 2.1% | 0.82% |
| None | 8%; 1.9% | 0.97% |

We took 3. Twins did not change by more than 0.07 points.

## The rest of a holder

A whole holder of that world, with a tied frame, went from 78 to 58 µs a report in two runs, before its margins are counted. All but the kernels went from 34 to 31 µs, and its slowest 1% of steps from 54 to 39 ms.

| Change | Gain |
|---|---|
| Parts' margins are 1.2 half ranges, and not their districts' 1,400 m | In four parts, reading fell from 1.20 to 1.13 of the site's reports, and CPU by 8%. Recall, ghosts, twins, waits and ellipses were the same. |
| Crowds are counted as sounds come | From 1.6 to 0.2 µs a report, and 10 ms off each second's pause |
| Each step's signs of thunder are counted once | It was a pause of up to 29 ms every 5 s. What is left was not timed by itself. |
| Rounding, storms and repeats, for each line | About 2 µs a report, which is near the noise |
| No reading of the archive for the incidents of stretches that the core was told of | That reading was 3% of a province's cores. The gain was not measured. |

The chores are now about 25 ms each second, in five pieces of 4 to 7 ms. They were not spread over steps: they delay one sound in forty, by a tenth of the slowest waits.

**A line still costs about 100 µs, against a floor of 10.** It is written from objects. Its profile is flat too: choosing an incident, judging repeats, dating, packing, degrees and the view's
dictionaries are each 10 to 15 µs. Doing the pure ones for many lines at once would save about 3 µs a report. To save more, the view's events and owners must become tables,
and the backfill, the standbys and the bursts all read those as objects. Neither was built.

Epochs cost a province's core 17% of its time, when one comes every 4 s. A quarter of that lays placements in the site's frame again, since any changed row of a
district's table does that for all. Doing only the changed rows would make a node's map depend on which epochs it had seen, in the last bits. It was left.
