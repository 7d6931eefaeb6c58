# What a core pays

## The measure

Benchmarks of one core showed half of what a live province's cores cost. They had no other parts, no epochs and warm caches. So `bench.core_tape`
records what each core of a live site receives, and plays that to one core again. It empties the processor's caches between steps.
The tapes here are of 24,000 arrays in four parts (`province`, seed 31), each of which reads 5,800 reports a second. A holder that took 75 µs for each report
took 56 to 83 in the replay, by the machine's load. Its standby took 23, and 18 to 25. With margins, that is the province's 117.
Versions ran at once on one processor, and only figures of one row compare.

| µs for each report read, before | Holder | Standby |
|---|---|---|
| The locator's kernels | 30 | 9 |
| Lines: writing, dating, packing and settling them; or decoding and following them | 19 | 6 |
| Chores, with one long pause | 7 | 3 |
| Epochs | 1.8 | 1.5 |
| The rest of each step | 2 | 1 |

**Epochs and far lines were not the cost.** An older profile gave them 26%. Routine versions now wait 40 s for an epoch, a core composes only its own districts, and its node
sends it only the lines of its ground. On six machines, making epochs ready was 1.7% of the cores' time. What still grows with the site is the ledger's state, which a core
unpacks to learn of checkpoints and regions. The garbage collector takes 0.3 µs a report.

**No function of the line's path is over 1.5 µs a report.** Each is about three times as slow as in a tight loop, since half a gigabyte is read at random, and the locator empties the caches.

## What each change gained

| Change | Gain |
|---|---|
| Huge pages for the process's memory | Holder 67.0 to 61.9 µs, and standby 18.0 to 16.3. Only 140 of 650 MB had them before. |
| A batch's reports are looked up once, and not by each rule that needs a line's arrays | About 1 µs, by the profile |
| Compiled choice of a step's reports; no median of all arrays for each pulse; a standby unpacks the state every 5 s | About 2% of the holder and 1% of the standby, together |
| One chore a step | No CPU. With the rows above, the slowest 1% of steps fell from 46 to 28 ms. |
| A part's standby is woken every 0.2 s | 8 steps a second for 13. By a regression on the steps that is 0.6 µs, and it was not timed. |
| A new standby reads no events before it is told its ground | 0.5 s of its start on this site, where it had sifted every part's |
| All but the last two rows | In three runs, the holder went from 72, 74 and 79 µs to 66, 66 and 70, and the standby from 21, 21 and 24 to 18, 19 and 21. The aim was 0.6, and this is 0.89. |

Each chore now takes 2 to 9 ms in the mean, and entering an epoch 23 ms. The longest step is still 90 ms, with an epoch and a full load of reports.
With a leader lost from the live site of these tapes, ground stalled for 0.6 to 0.7 s. No live run was quiet enough to compare CPU time.

Spreading the chores at first crashed holders in a start from fixes: an array was first heard between two chores, whose tables then differed in length.
The tapes, whose arrays are all known, could not show that. Such a round now begins again, and is done in one step.

## What failed, or was not built

| Tried, on an uneven park of 5,000 arrays (44) | The locator's time | Why not |
|---|---|---|
| No wild directions in the search from a likely echo, or no search from pairs | 0.95 to 0.97 | The same setting twice may differ by as much. |
| No search from a likely echo | 0.96 | Waits over 200 ms rose from 0.6% to 2.7%. |
| No search from a report that a sure track wants at log odds of 2, and not 5 | 0.95 | The slowest 1% wait 143 ms, and not 121. |
| No test for an unknown aircraft; no readings as a first rifle's cracks | 0.95; 0.93 | These keep rare worlds right. They also hold back few sounds: the slowest 1% wait 113 and 120 ms without them. |

**A standby that keeps only packed lines** would save about 4 µs, and one that also rests its locator about 10. By reckoning, each adds 0.1 to 0.2 s to a takeover, whose stall is already near its limit of 1 s.

**Lines from tables, with no objects,** would save about 12 µs in the holder and 4 in the standby. The arbiter, the doubts, the repeats and the backfill all read the view as objects,
so either all must move, or each rule is written twice. It remains the largest gain that is known.

**A new process takes 3 s of CPU time to load:** 1.8 s for imports, and 1.1 s for compiled code. Turning the garbage collector off meanwhile gained nothing. Forking spares from one loaded process was not tried.

### Fewer revisions, which were not shipped

An event had 2.7 lines. The second came with the eighth report, and the third 0.35 s later. Each costs a fit, a line in the holder, the standby and every node, and bytes to every client.
These are the locator alone, on `fernmoor` with 1,500 arrays (41).

| A shrinking ellipse is worth a revision | Lines an event | Final error over the oracle's | Final area over the oracle's |
|---|---|---|---|
| As before | 2.72 | 1.10 | 1.48 |
| Only once the sound has gone 0.7 half ranges | 2.49 | 1.10 | 1.47 |
| And only at 0.65 of the variance; at 0.5 | 2.19; 1.91 | 1.13; 1.19 | 1.59; 1.89 |
| Only from 0.85 half ranges | 2.07 | 1.08 | 1.44 |
| Only from 1.1 half ranges, for sounds of seven reports | 1.91 | 1.20 | 2.13 |

A fix that has moved is still revised at once. Applied everywhere, the rule raised the slowest 1% of waits in the second generator's `camps` from 547 to 848 ms, and twins in its `rifles` from 0.5% to 0.7%.
The likely cause is that a revision is also when a track is searched for a second sound, and for cracks. So it does not apply in crowds, or once bullets have been found.
Going by the prior chance of rifles failed: a new locator then revised more than an old one, and parts gave 1 to 8% more lines than a whole site.

[That patch](not-shipped/fewer-revisions.patch) took 14% of the lines from the tape, but only 2% of the holder's time. Its saving in standbys and nodes was not measured.
Four changes of plan in a minute then gave 1.4% more lines than one part did, where `tests/site/test_parts.py` allows 0.5%. A new owner's locator times its one revision differently,
and the backfill revises more sounds whose last line had only three reports. Without the patch too, about one sound in twenty keeps such a line, though its other reports would halve the ellipse.

## Cores that fell silent after a peak

About a minute after a province's traffic ended, its holders were silent for 19 to over 60 s, one after another. A replay with no backfill did not show it.
A live site of 24,000 arrays did, with a dump of each core's stack after a second in one step. Once the backfill has settled, a part searches its late reports for unplaced sounds.

| Cause | Change |
|---|---|
| With no ties, every event of the part is near a burst. Each of thousands had its reports read from the archive. | Among over 40 events some would explain any burst, so none is compared. Fewer are read together. |
| Asking which reports have events loaded minutes of the feed in one step: 1.4 s here. | It reads in the backfill's small steps. |
| The size of those steps followed the feed's present pace, which had fallen to nothing. | A busy pace is remembered for minutes. |
| After a change of ground, a peal of thunder read 80 s of the feed again: 0.6 to 1.1 s. | The past of newly read arrays is not needed for that. |

In the same live run afterwards, no holder lost its seat, and the longest step after the peak took 0.3 s of CPU time. That peal was false: the world has no thunder, and 66 of 61,000 lines were marked.

## A second look, at a live site

The changes above took the province's cores only from 125 to 114 µs a report, so these began from a live profile. The site was `province` with 16,000 arrays (31) on three nodes, at 13,300 reports a second.
Its cores took 98 µs a report, and the backfill 9.5. The aim was 75 and 10 on the province, where the backfill took 20.

| µs for each report read, live | Holder | Standby |
|---|---|---|
| The locator's kernels | 40 | 10.5 |
| Lines | 20 | 6 |
| Chores | 5 | 2 |
| The rest | 4 | 1 |

| Change | Gain by itself |
|---|---|
| A heavy part's refinements wait up to 1 s, and only the newest is published | 28% fewer lines from a tape; live, 2.37 lines an event for 3.19. With the next row, the holder's replay fell from 62.6 to 59.3 µs. |
| The kernel fetches a report's clock and span ahead | Not timed alone |
| A core passes over an epoch that has no news for its own arrays, for up to 40 s | 17 of a recorded run's 24 epochs, at 2 to 18 ms a check. Epochs had been 8 to 12% of the province's cores. |
| A busy part compares a settled event with its own view before it has the archive searched for copies | 7 searches in 90 s of a tape, for 136. They had been 56 to 65% of the province's backfill, and found nothing here. |
| The backfill's process collects garbage less often | The collector had taken 76 ms of a look of 0.8 s. |

| Live, in turn, on a full machine | Cores, µs a report | Backfill | Lines | Misses | Ghosts | Recall |
|---|---|---|---|---|---|---|
| Before | 89.8 | 7.5 | 191,556 | 0.29% | 0.30% | 99.89% |
| After, with other changes made meanwhile | 83.0 | 9.3 | 140,369 | 0.36% | 0.30% | 99.88% |

These are single runs, and the first setting has also given 98 and 9.5. **Neither aim is met:** the cores gain about 8%, and the backfill nothing that shows at this size.
Misses are over all revisions, of which first ones are now a larger share. Another run of the second setting gave 84.1 and 9.9, but was late for its last 40 s, moved a part, and located only 97%.
Other work shared its processors, which is the likely cause. Its logs were not kept.

**Refinements.** The patch above changed when the locator revises, and so what it finds. This leaves the locator alone, but for a flag on a fix that only adds reports and bears out the last ellipse. In an undisturbed run first and final lines are the same, and corrections never wait.
Waits of 0.3, 0.5, 0.75, 1 and 1.5 s would leave 2.81, 2.58, 2.39, 2.29 and 2.19 of 3.14 lines an event. Judging refinements in Python cost 1.3 µs a report, which was most of the gain.
Two live runs before it had 0.26% of misses, 0.24 to 0.26% of ghosts and 0.35 to 0.38% of twins. One with it, which also lost its leader, had 0.36, 0.29 and 0.41%. Recall was 99.9% in all.
The price is paid when a holder is lost: its waiting refinements are made good only for sounds that get a further report. In four takeovers on `fernmoor` (800 arrays, 31), 81 of 1,422 events
ended with fewer reports than in an undisturbed run, typically 12 for 17 and never under five. With no wait, 10 did. That is 0.6 s of sounds for each takeover, whose lines stand with their earlier ellipses.

**Copies.** Four `fernmoor` runs with stepped clocks (17 and 18) keep all of their 116 merges. Comparing only with the event beside it lost five, and only with its incident's recent events, one.

| Wrong guess | What was found |
|---|---|
| A step's fixed cost is large. | Merging two steps saves 2%, and four 5%. The cost follows the reports. |
| A few functions make a line dear. | There are 130, and none takes over 2.4 µs. Lines from tables would have to replace them all, and are still not built. |
| The kernel fetches too much ahead. | Fetching less gained nothing. |
| Long steps make the slowest 1% of sounds late. | The slowest 1% of steps take 20 ms, where those sounds take 430 to 500. The rest is the wait for evidence, and the hops. |

## New cores that were silent on a large site

With 130,000 arrays, a core that took a part over, or a new standby, was silent for 3.5 to 6.9 s. Its part was then late for 51 s.
Such a core read each of 41 half seconds of the feed by itself, and the index of those seconds was larger than its cache. That cause is inferred from an archive of 16,000 arrays, read with an eighth of the cache.

| CPU seconds there, which are about an eighth of the large site's | Before | With one pass, no sorting and four times the cache |
|---|---|---|
| The events around the first sound | 0.37 | 0.11 |
| The same, in small steps | 0.44 | 0.16 |
| The incidents of the last two minutes | 0.68 | 0.24 |

So about 0.9 s should remain in the first step. At 200,000 arrays, on crowded machines, new holders were still silent for 4.6 s, about 3 s into their terms. That step has not been traced.
A simulated takeover of a province's part reads no long span at once. On `fernmoor`, a young core that judged a steady saw did: it wants the last minute's events.
The backfill took 11.5 µs a report in that run, and 17.5 in the earlier one. Searches for copies were still 54% of its samples: each unpacks the whole site's lines for its seconds, since the feed has no index by ground. A new core's first read does the same.

In the run of 130,000, a part was handed back to a node that lagged, and taken away again. No part now moves to such a node.
