# What a core pays

## The measure

Benchmarks of one core showed half of what a live province's cores cost. They had no other parts, no epochs and warm caches. So `bench.core_tape`
records what each core of a live site receives, and plays that to one core again. It empties the processor's caches between steps.
The tapes here are of 24,000 arrays in four parts (`province`, seed 31). A holder that took 75 µs for each report that it read took 56 to 83 in the replay,
by the machine's load, and its standby took 23 and 18 to 25. Versions therefore ran at once on one processor, and only figures of one row compare.

## Cores that fell silent after a peak

About a minute after a province's traffic ended, its holders were silent for 19 to over 60 s, one after another. A replay with no backfill did not show it.
A live site of 24,000 arrays did, with a dump of each core's stack after a second in one step. Once the backfill has settled, a part searches its late reports for unplaced sounds.

| Cause | Change |
|---|---|
| With no ties, every event of the part is near a burst. Each of thousands had its reports read from the archive. | Among over 40 events some would explain any burst, so none is compared. Fewer are read together. |
| Asking which reports have events loaded minutes of the feed in one step: 1.4 s here. | It reads in the backfill's small steps. |
| The size of those steps followed the feed's present pace, which had fallen to nothing. | A busy pace is remembered for minutes. |
| After a change of ground, a peal of thunder read 80 s of the feed again: 0.6 to 1.1 s. | The past of newly read arrays is not needed for that. |
