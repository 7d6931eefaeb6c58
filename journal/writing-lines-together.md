# Writing a step's lines together, and shorter chores

## The problem

After the locator, a holder spent as much again: about 20 µs a report on lines, which is 200 µs a line against a floor of 10, and 6 to 13 on chores.
The figures are from `bench.core_tape`, on tapes of `province` with 12,000 arrays in two parts and uneven traffic. Tape A has ties (seed 901) and B has none (902).
Each part reads about 5,000 reports a second, in 50 steps. Tape C is of `fernmoor` with 800 arrays (903).
The machine's other work moves all times by a third, so versions ran at once on one processor, and only the figures of one pair compare.

The replay itself was wrong at first. It held a verdict back until the recording had as many lines as the batch, so batches grew until one step took 0.9 s.

## What each change gained

| µs a report besides the locator, before and after | A | B | C |
|---|---|---|---|
| Uncontested lines are queued, and share their look-ups and compiled calls | 33.9, 29.5 | 40.5, 36.5 | 135, 134 |
| Chores: only sounds within earshot may explain a peal; reachability, deafness and signs count in compiled loops | 33.1, 31.5 | 41.7, 36.5 | 153, 150 |
| Degrees from a compiled series; packing without NumPy; own reports picked out once a second; cheaper repeats | 30.0, 28.6 | 35.1, 34.0 | 154, 140 |
| The kinds of a step's lines are judged in one call | 24.6, 24.1 | 34.1, 33.3 | 145, 142 |

| The first three rows together, in three pairs | A | B | C |
|---|---|---|---|
| The whole core, before | 62.9, 69.9, 71.7 | 75.3, 78.0, 82.1 | 200, 210, 216 |
| After | 58.4, 62.1, 63.7 | 66.8, 67.9, 71.7 | 187, 195, 200 |
| Longest step in ms, before | 93 to 111 | 310 to 319 | 22 to 26 |
| After | 71 to 78 | 74 to 79 | 21 to 23 |

On B, a quiet cell's peal was compared in NumPy with each of the part's 3,000 to 5,600 recent sounds, for 50 ms. It was judged again at each of the next looks, and one step had six such peals.

**The answers.** C's digest is unchanged. On A and B, 2 of over 40,000 lines have a `time_earliest` that differs by 0.01 s. They were written in the step after an epoch, and used to be dated before that step's reports were read.
All the later changes left the digests equal.

## Long steps on many machines

Traces of 130,000 and 260,000 arrays showed work that no tape has, mostly in the minutes after the peak. These three changes leave the tapes' digests equal, and were not timed at that size again.

| Seen | Change |
|---|---|
| A search of stored reports took its twenty steps of a second at once. Each read a page of the feed, so the holder paused for 0.3 s. | It stops after 50 ms, and goes on between chores. |
| With a lost sound open, each backfilled line had its reports read from the archive, for up to 1.5 s. | Its arrays come from its labels. |
| Spreading an outage compared every array with its neighbours each second, which was 2% of the cores' time. | Only silent arrays are compared. |

At 260,000 arrays, loading one half second of an old feed still takes 0.25 s, and one correction of a misread event took up to 2.8 s.

## The design

The writer has one way to make a line: `queue`, and then `flush`. A single line is a queue of one, and costs no more than it did.
The arbiter queues a proposal whose reports are free or its own event's. It flushes first if a queued line has the same track, or lists any of the proposal's reports, kin or event.
So no rule is written twice, and `tests/site/test_drafting.py` checks that lines come out as they would one at a time.
Dating used to be put off and done in place, with a call before every other use of a line. It is now part of making the line.

## What failed, and wrong guesses

| Tried or guessed | Found |
|---|---|
| Calls of compiled code are most of a line. | Sharing them gained only a fifth. Kernels now take 27 µs of a line, and Python objects the rest. |
| One call of PROJ for all of a step's points | It took 60 to 75 µs in a live step, and 10 in a tight loop. That was hardly less than ten single calls. |
| Fetching incidents' spots, and deafness's placements, ahead | 23.0 and 22.9 µs, so it was taken out. |
| Filling the reports' owners with no temporary dictionary or set | 0.1 to 0.5 µs, which is near the noise. It was left out. |
| The interpreter is slow, since this one was built without profiling. | Debian's build saved only 2% of the time after the locator. The cost is that of memory: each new or old object is out of the cache. |
| Garbage collection matters. | It takes 0.1 to 0.3 µs a report, with a pause of 35 to 50 ms about once a minute. Collecting every second would cost as much, by reckoning, so it was left. |
| A core that has run for minutes has new pauses. | On a tape of 200 s, forgetting incidents took 19 ms once, and dropping events 22 ms. The ring of reports still takes up to 45 ms when it grows. |
| Fewer, larger steps | Merging two took A from 62.4 to 55.1 µs on a full machine, and four to 51.8. On a calmer one, six gave 46 for 50. It adds to every sound's wait, so it was not built. |

## Fernmoor's slowest 1%

[One pair of runs](what-a-node-pays.md) had it rise from 29 to 92 ms, while the wait from the newest report stayed at 26 and 27 ms. Long steps are not the cause.
In a live run of 80 s, no step of the holder took over 20 ms of CPU time, and a round of chores takes 5 ms.

That figure is the locator's wait for evidence, at a point where it is very steep. These are the locator alone, on three worlds of 200 s.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Sounds that wait over 50 ms | 2.0, 2.2, 3.7% | 1.8, 2.0, 3.0% |
| The 98th percentile, ms | 47, 67, 148 | 30, 45, 110 |
| The 99th | 155, 182, 255 | 141, 167, 195 |
| The 99th in single half minutes | 70 to 321 | 10 to 259 |

So 0.8.0 is no slower there, and a short run can give either 29 or 92 ms by chance. Compare this figure only on one world, over several minutes.

## What stands in the way

A line still costs its holder about 150 µs, and its standby 30. No function takes over a tenth of that. Each line is a `Proposal`, a `Location` and a `Revision`, with some fifty numbers and strings,
and entries in five dictionaries. A third of the holder's time is in the interpreter's own code.

A view of the feed that is made of tables would save about 11 µs a report in the holder and 2.5 in the standby, by the profile. It was not built.
The tracks, the refinements, the doubts, the repeats, the standby's told lines and the backfill all read those objects, so all would have to move at once.
