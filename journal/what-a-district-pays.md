# What a settled district pays, and a backfill

## The problem

Settled districts cost 25 µs a report at the province, and 38 µs with 130,000 arrays on virtual machines. The floor is 7 µs. Backfills cost 11 and 20 µs, against 4.

The live profiles showed where to look. To time a change, one district's rounds were then run again over the finished archive of 9,000 arrays, in virtual time, with old and new code side by side.
The backfill's jobs were recorded in the live runs, and replayed in the same way. The machine was shared, and the same work differed by a fifth between runs.

| Share of the districts' samples | 9,000 arrays, settled | 130,000 arrays, in their first minute |
|---|---|---|
| Plain sounds, and following them | 30% | 21% |
| The screen | 9% | 15% |
| Unpacking reports | 8% | 16% |
| Intake | 13% | 8% |
| Audits, lone sounds and steps | 13% | 13% |
| Publishing a version | 9% | 13% |
| Loading compiled code, within those | none | 14% |

A district reads 1.2 to 1.45 reports for each of its own, so the first column's 14 µs for a report read is about 21 µs for one of the site's.

## The changes

| Change | By itself |
|---|---|
| A reader makes rows of only its own arrays' reports, and keeps only those. A large site's tile has about ten times as many. | A tile takes 170 µs, for 350. A backfill's cache holds its whole window, which it read twice before, and a district keeps 1 MB, for 64. |
| The ground's slope, detours and neighbours are kept while no array moves. What the arrays sense changes in every version of the first minutes, and that had voided them all. | They were 8 to 10% of the samples, and now show only in the first version. |
| With fixes for most arrays, every round looked up every tie's array five times, although few rounds have more to do than take reports in. | Such a round had taken 25 ms, against 17 without fixes. |
| The search for plain sounds gives a sound up as soon as it must fail, weighs a direction only if the time fits, and is compiled as a whole. | It takes 1.8 µs a report, for 2.0 to 2.2, and found the same 9,011 sounds. |
| Rows are copied as bytes. NumPy copies `table[mask]` and `table.copy()` field by field, which takes 12 to 19 times as long. | About 3% of the samples were left in such copies afterwards. |
| A district drops the whole site's map once it has cut its seed, and holds only its own ties. | The map was 64 MB for each district at 65,000 arrays. |
| The backfill finds ids by bisection, and settles most of a backlog's reports by their cell of a grid. | Those were 6% each of its samples at 130,000 arrays. At 12,000 nothing changed. |
| A round reads only the districts and the next report's id from the ledger's state. It had unpacked every part's regions and checkpoint, twice. | That was 4.7% of the samples at 130,000 arrays. With one part it takes 48 µs, for 160. |
| The pairs of a search for copies stay in NumPy. A busy part also sought its copies together, but that [was undone](bugs/takeover-forgets-waiting-copies.md). | The search was 45 of an outage's 84 s of backfill, with 25 small searches of 0.4 s. Four large ones took 10.9 s, for 16.3, and found the same. |
| A part's reader sifts the reports that are not yet archived in slices, and reads by ground any that have been archived since its job was given. | With a million such reports it takes 30 ms and 7 MB, for 120 ms and 178 MB. That read was 6% of the backfill's samples at the reserve. |
| A thick window of the backfill is shorter on a large part. | A look at 115 s of 12,000 arrays took 1.4 GB, and one at 38 s takes 0.9 GB. |

Together, two districts with fixes cost 11.3 and 12.2 µs for each report read, where they had cost 15.4 and 18.6. That includes loading the cores' kernels before the fork.

On twelve machines with 130,000 arrays, districts then cost 26 µs a report, for 38, and backfills 12, for 20. The largest backfill took 0.8 GB.
That run had other changes too and easier hosts, and it came before the changes to the state and to copies.

## Wrong guesses

- The plain search looked as if it could be halved. But it makes ten measurements a report, and each is a chain of roots and divisions. Half of them are for sounds that then fail.
- A large site's epoch every 4 s looked needless. Each one that was traced had given some one array a new clock, which must be published within seconds.
- Decompressing tiles takes 7% at 130,000 arrays, but keeping the decompressor saved nothing that could be measured.
- Half of the audits' time goes into seeking a rival place, but only because a true calibration has no observations on record.

## Not built

| Option | Why not |
|---|---|
| Districts read the node's newest reports from shared memory | After the first change it would save about 1 µs, and every process would map 184 MB. |
| Tiles in a better order of districts | A district reads its eight neighbours' tiles in any order, since its margin has their arrays. |
| The search skips the last 3 s, which it hears again in the next round | That is a fifth of the search. But an audit would take those seconds' reports for strays. |
| Longer pauses between rounds | Faults would be noticed later. |

## What stands in the way

Nothing is large any more. The plain search takes 15%, the screen's sparse sums 8%, and no other line of code 2%. The rest is a few hundred passes over a round's reports or a district's arrays.
Twice the floor would take one compiled pass for intake and one for the screen, or narrower margins.

A backfill's steady work is one look at each half minute's stragglers, which costs 2.5 µs a report at 9,000 arrays. It still unpacks every line of the whole site once, at about 1 µs a line,
because a block of lines has those of most parts. After a takeover or an outage its time is the locator's own.
