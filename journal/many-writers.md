# Many writers of one feed

## The problem

One arbiter wrote every line, which is 1.9 cores in one process at the reserve. The ledger already had a rule that voids racing lines
([packed-lines.md](packed-lines.md)), but no writer used it. Eight classes took a line's cursor and ids as final as soon as it was written.

All times are CPU times on a 32-core machine at a load of 17 to 100. Old and new ran at the same moment.

## Undoing and renaming

| Option | Why not, or what it cost |
|---|---|
| Each class undoes its own state on a verdict | Eight places to get wrong. Not built. |
| Local ids inside the core, translated at its edge | Every read of history needs translating too. Not built. |
| Drop the draft, and decode the committed lines like a neighbour's | It would add a standby's 20 µs to each line. Not built. |
| Undo the whole draft, rename it, and take it again | 14 to 15% of the writer's time went to verdicts. |
| **Undo only void lines, and rename the rest in place** | 12 to 13%. Whoever holds a line's `Location` then has its final ids. |

Every write is a closure that reads the view afresh. The `Dealer` holds closures back while a verdict is awaited, and runs a void one again.
A closure that wrote nothing is run again too, if a void line came before it, since that line may have made it needless.
Corrections take several steps, so they are begun again from their line. A checkpoint counts only if its batch has no void deal.

**I assumed that one batch at a time would cost nothing,** as one record at a time had in [write-path.md](write-path.md). It does cost, since the core
must now hear the verdict before it can write. So a sole writer sends hasty batches. The ledger needs one flag for each seat to judge those.

| `bench.service fernmoor`: newest report to client, p50 / p99 in ms | In order, as before | Deals |
|---|---|---|
| One batch at a time, load 68 to 101 | 29 / 62, 34 / 79, 37 / 76, 35 / 81 | 31 / 74, 38 / 91, 38 / 98, 37 / 103 |
| With hasty batches, load 29 to 47 | 16.9 / 31, 14.1 / 24 | 17.8 / 37, 14.5 / 26 |

The stage that holds the wait for a verdict had been 13 to 17 ms slower at p99, and is now 0.4 to 1 ms slower. The two rows had different loads,
and the new side had other changes too, so the gain by itself is uncertain. A replay of 300 s of Fernmoor with its true calibration took
8.6, 9.9 and 9.0 s, against 8.3, 9.5 and 10.0 s. One part's 15,331 lines in `bench.lines` are the same byte for byte.

## Which lines a core is told of

A retraction lists no reports. The node could look up each event's earlier lines, but that reads the archive on the event loop. Instead a line's body
ends with the arrays that it frees, which adds about a byte to the mean line. The filter is then a function of the line alone, and serves the archive too.
The price is that a core must forget an event's reports as soon as a line of it lists none of its arrays, because it will not hear of the next.

Reloading the view at each gain of ground would stall a part of the reserve for about a second. But a report that came after the gain can only be in lines that the
core has been told of. So only a sound with an older report of a gained array makes it read the past.

**Reading the past still grows with the site:** 40 ms for each second at the reserve. A block of 256 lines holds the batches of ten or twenty parts, so I reckon
that an index by ground would save only half. That needs lines stored by ground, which was not built.

## Epochs

An epoch could come into force once all parts have entered it, or on a deadline. But `solved_epoch` may not exceed `epoch`, so the quicker parts would then wait.
Instead the first part brings it in, and a slower part's lines get the feed's epoch and keep their own `solved_epoch`. The ledger knows each epoch's frames by name,
and voids a batch only if one of its own has ended.

## The ledger

A ring of the last 524,288 touches, chained by their low bits, replaces reading the unseen lines again for each batch. Forty writers cost 2.5 to 2.8 µs a line, where 24 cost 3.4.
A table that forgets on a collision would be simpler, but by my reckoning it would void several percent of the backfill's lines for nothing.

## What the simulation and the province found

`python -m bench.racing_parts --arrays 300 --parts 4 --seeds 1000 1240` had 1,667 crashes, 555 lost commits and 37,690 void lines. Most voids are injected:
with true races alone there were 295 in 129,374 lines. One seed crashed a core, as below. No other broke a rule, nor did seeds 2000 to 2059 after the last fix.

| 136,582 sounds | One part, with no faults | Three to five parts, with faults |
|---|---|---|
| Missed | 1,413 | 1,331 |
| Twins left | 116 | 146 |
| Ghosts left | 103 | 123 |
| Incidents; those of runs | 81,367; 1,616 | 81,841; 1,660 |

The extra twins and ghosts that I traced, in five seeds, were proposed by a locator or the backfill, mostly in a site's first seconds. None came of a race.
In camps single seeds have up to 9% more incidents. On three such seeds, 2% remained with no crashes, moves or new frame. I did not find the cause.

| Found | Cause |
|---|---|
| 115 incidents of runs, where one part had 84 | A proposal that was refitted in a new frame lost its kin. There are now 84. |
| A core crashed, in seed 1058 | It lost all its misread arrays just before it checked their events. |
| 10% of a core of the province read the archive | The backfill's reports are not in order of id, and the new look-up assumed that they were. |
| One of 626,287 events there lacked `delayed` | The ledger left a line to its writer if it was late by the writer's own stamp, but the writer goes by the time before rounding. The rate fits this cause, which is not proven. |

The 69 unmarked lines of [bugs/r64-whole-site-outage-unmarked.md](bugs/r64-whole-site-outage-unmarked.md) are another matter. Their sounds seem younger than they are, which no stamp can show.

## Cost

The aim was 40 µs a line, and it was missed. A part's leader takes 80 to 100 µs, where the sole leader took 75 to 80 at like loads. The new figure also counts its verdicts,
its test of whose sound each is, and its reads of the archive. The old code took 45 µs at a load of 17, so much of either is misses of the processor's caches.

| Change | Gain |
|---|---|
| No look-up of a proposal's arrays, unless it has a report from before the last change of ground | About 6% of the profile |
| Prefetching the rows that date a line, and keeping the owners of a revision that only adds reports | 8 to 14%, of which about 5 is the bias between two runs at once |

The profile is flat: packing 17%, dating 20%, and no statement over 7%. Halving it needs the arbiter compiled. In the province, writing lines was about a tenth of a core's time, and locating three fifths.
