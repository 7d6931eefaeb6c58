# A lighter locator

## The problem

The locator is the largest single cost of a large site. On twelve machines it was 42% of the cores' samples, which is about 50 µs for each report, in holders and standbys together.
A quiet one of 19,000 arrays took 114 MB as it began, and first touches of memory are dear on virtual machines.

## Method

Figures are CPU time in `Locator.step` and `Locator.follow`. The **holder** and the **standby** are the calls that two cores made in a live site of 12,000 arrays in two parts, with 5,500 reports a second each.
The **world** is `province` 771 with 8,000 arrays, and a call every 20 ms. Between calls 4 MB is written, to empty the caches.

The machine's load moved the same code between 23 and 41 µs. So versions ran in turns of 1,500 reports on one core, and only their ratios are given. Two copies of one version differed by 0.5%.
Profiles are from `perf`, with line tables and frame pointers compiled in, so that inlined kernels keep their names.

## The floor

| On this AMD EPYC, at 3.6 GHz | |
|---|---|
| A read that misses the caches, as nearly all do beyond 4 MB | 150 to 200 ns |
| The same, among many that are fetched together | 7 to 13 ns |
| Prefetches of a burst of 128 that the processor drops | About a fifth |
| The locator on 400 arrays, where most of it fits in the caches, against 8,000 | 0.7 of the time |

For each report a holder visits 70 arrays, looks at 50 tracks and makes 25 comparisons with a source. So about a third of its time was waiting for memory. The rest is chains of roots and divisions, and branches that
cannot be foretold. The number of instructions hardly matters, as the first two failures below show.

## What each change gained

| Change, each on top of the last | Holder | Standby | World | Answers |
|---|---|---|---|---|
| A vector's fields are read one by one, and not by the instructions that gather | | | 0.98 | The same reports in the same lines |
| Timelines in place of fixed rings; a byte for how firmly each report is held; fetching by the true windows of time | 0.90 | 0.94 | 0.89 | The same bits |
| A table of tracks' places; an aircraft's ranges as one vector; no trigonometry for a shock's angle; proposals are unpacked by `struct` | 0.89 | 0.92 | 0.88 | The same bits |
| Only the posts of a circle are fetched; the next reports are fetched in two bursts; a table of ids | 0.88 | 0.91 | | The same bits |
| A report that a well-known sound holds firmly is not weighed for a source that it points away from, nor for a bullet where no rifle is known | 0.86 | 0.90 | 0.85 | A few lines in 60,000 |
| A standby pools a calm district less often, and weighs the carry of one routine sound in four | 0.86 | 0.83 | 0.85 | A standby's odds differ slightly |
| A fit compares eight members at once, for a bang and for a bullet | 0.85 | 0.80 | 0.82 | The same reports in the same lines |
| The same for its sums and gains, and a report's echoes and repeats; the vectors lie on cache lines | 0.83 | 0.78 | 0.80 | The same reports in the same lines |

The changes of one row were compiled together, and the last three rows were timed with the slower pooling of activity that [failed](#what-failed). Each row gained about half of what its share of the profile had promised, since a record that one kernel no longer fetches is often missed by the next.

| A locator of 19,044 arrays, with 30 false reports a second | Before | Now |
|---|---|---|
| New: memory; CPU | 114 MB; 0.27 s | 29 MB; 0.02 s |
| After four hours | 217 MB | 66 MB |

**The last four rows of changes were taken out again.** They are commit 37e2a0fd, which also cut a busy part's ring of tracks from 71 to 18 MB. With them, the test of a stretched district in
`tests/calibrate/test_checker.py` failed when the kernels were compiled afresh, and passed with a cache that had been built up change by change. In the failing run, too many of that district's wrong arrays were in use
after its first half minute. Why the two builds differ was not traced, nor whether the repair is merely sensitive to the last digits. So the shipped locator takes 0.88 of its former time, and a standby's 0.91.

A large quiet site pays a little for its smaller ring. A report teaches its array's habits only when that array makes its next. The ring now holds at least two reports for each array, where it held up to 64, so
an array that is far quieter than the others loses some of those lessons. Sites of up to 512 arrays have the same ring as before.

The final code took 0.83 of the time in the holder, 0.79 in the standby and 0.81 in the world.

## The answers

These are means of nine scenarios on two new seeds (60417 and 60418), with the true geometry. The province had 3,000 arrays, and `camps`, `crowds`, `rain`, `rifles`, `sky`, `saws`, `dawn` and `mixed` had 400.
In each scenario, recall, ghosts, twins, misses and the slowest 1% of waits were the same before and after, to the third decimal. No median ellipse moved by over 0.2%.

| Before and after | Recall of four; of three | Ghosts | Twins | Misses | First and final semi-major |
|---|---|---|---|---|---|
| `province` | 99.97%; 99.91% | 0.08% | 0.16% | 1.30% | 22.0 m; 4.5 m |
| `camps` | 99.55%; 99.51% | 0.33% | 1.06% | 1.01% | 27.4 m; 4.9 m |
| `rifles` | 99.95%; 99.86% | 0.09% | 0.44% | 1.80% | 25.8 m; 5.9 m |

Warm takeovers on five worlds (`bench.alternatives.takeovers`, seed 60551) lost 349 of 5,060 sounds where they had lost 348, nearly all in birdsong. They had 7 ghosts for 6, and the same twins.
Where sounds are few, no report is passed over for pointing away, since any gain is high there. The gate caught one crash, from a faster copy of placements that could not take a single row. That copy was taken out again.

The final code passed the gate's `busy`, `order` and `real` suites (seed 538459). Its 21,697 busy shots had 4 silent ones and 9 twins on both sides, with 301 misses for 324, 38 ghosts for 49 and ellipses of 14 m.
There were 0.4% fewer events of all kinds, probably since any change reorders a cold start; that was not traced. The `plain`, `hard` and `quiet` suites ran on the version before the slower pooling and that copy were taken out. Of their 59 worlds 58 had the same counts, and one had fewer harms.

## What failed

| Tried | Result |
|---|---|
| No bounds checks | 0.3% faster, which is within the noise. They stay. |
| LLVM's small code model, which spares 3,700 long addresses | No gain. |
| Real loads in place of prefetches, since those are never dropped | 4% slower in a holder, and 6 to 8% in a standby. |
| No prefetching of records at all | 25% and 37% slower. |
| Pooling a busy district's activity every 5 s, and not 2 s | Under 1% faster, but recall in birdsong fell by 0.07 to 0.15 points in three sets of worlds. Without it the figures were the first ones again. |
| Fetching ahead for deadlines, seeds of runs, fronts and a bullet's witnesses | 0.4 to 1% faster, which was not worth its code. |
| The guess that the host forbids loads to pass stores, which would stall every sieve | A loop by itself showed that it does not. |

Nothing was found in reference counts, allocation or the passing of structures: kernels have none of the first two, and take their tuples by pointer. The Python around them is 7% of a holder's locator,
and half of that is making proposals. The library's `exp`, `log` and trigonometry were 4% in all.

## The slowest first lines

In the world, 1% of first lines come 300 ms or more after their third report. A copy of the locator recorded why, for the 212 of 11,637 sounds that waited over 200 ms.

| At the third report | Sounds |
|---|---|
| Another sound explained one of the three firmly, or by more than the new one would gain | 82 |
| The three had too little merit to be fitted, or too low odds | 79 |
| They might have been a first rifle's cracks | 24 |
| One was taken for a retrigger | 14 |
| They might have been a mixture, a front or another event's | 13 |

Of the lines that waited over 150 ms, 97% came with a later report and not at a deadline, so no timer is too long. Only the wait for a rifle could be dropped without publishing more chance triples. That would take about a tenth
of the slow lines away, and give a site's first rifle shot a line at its cracks. Nothing was changed.

## What stands in the way

No kernel has over 7% of what is left. Searches are a quarter: one report in two starts one, and one search in ten finds a sound. To skip those that start from a likely echo, or from a report that has joined a track, would
lengthen just the waits above. Readings and traces of bullets are 9%, on a site that has no rifle, and are the price of an honest first line when one comes.
