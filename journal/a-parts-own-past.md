# A part reads only its own past

## The problem

With 130,000 arrays on twelve machines, parts that were taken over were silent for 4 to 7 s, and late for up to 50 s. Nobody had traced that.
`bench/core_trace` now records each live core's lag, and the stacks of its long steps. In one such run a new holder's first step took 3.2 s, all of it in reading the feed.
New standbys had steps of 1 to 5 s in the same place. The archive holds all parts' lines together, so a core unpacked twenty lines for each of its own.

| Seconds of that site's feed | 1 | 20 | 65 | 120 |
|---|---|---|---|---|
| CPU seconds to read one part's share from the archive | 0.04 | 0.38 | 1.6 | 3.0 |

A first sound needs 20 s. An unplaced sound needs 65 or 120 s, to see whether it is a saw that is known already. The past's incidents need 120 s too, and took a sixth of a new holder's time for a minute and a half.
A new core also had no limit on its steps, since it learned the feed's pace only by watching it.

**The floor** is decoding the part's own events: 380 a second at 13 µs each, or 5 ms for each second of the past. For saws it is a tenth of that.

## Options

| Option | Why, or why not |
|---|---|
| Sift the archive faster | Decompressing and testing the lines alone takes 9 of the 25 ms, and still grows with the site. |
| Store lines by ground | It is a new format, and the feed is read in order of cursor by everyone else. Not built. |
| The node keeps the whole feed's last minutes | That is 270 MB at this size, by reckoning, and each core would still sift them. Not built. |
| Keep more events decoded | Each takes 2 kB, so four minutes are 180 MB a core. Not built. |
| **The core keeps its own lines packed, as it is told of them** | Four minutes take about 35 MB. It costs nothing that shows on a tape, and needs no format. |

An event's next line always concerns the arrays of its last, so a core's own lines also say which of them still stand. The exception is a line that does not number its arrays, which is checked against the archive.

A core that is new, or has gained ground, adds earlier lines from the archive, 4,096 of the site's at a time. That takes 3 ms a step. It takes three such steps while it is on time, and one while it is behind.
Until it has 140 s, it puts off the search for unplaced sounds, but for no more than 12 s. Every read is complete whether or not that has happened: what the core lacks comes from the archive.
A late burst from before those four minutes has its saws loaded in small steps first.

## Looking for saws

Three rules look back a minute or two, and only for saws, runs and sounds with no position. They loaded every event of that time, 46,000 on a busy part. Now only those few are decoded.
`resting_saw` also read the reports of each saw from the archive, at several milliseconds each. It now first checks that the saw's line lists most of the hearers.
A site of one part reads as before, and its tapes give the same digests. So did that of a part among two.

## What it gained

`python -m bench.large_takeover warm cold new` takes a part of 8,000 arrays over in a scripted site of 130,000, on a machine at 0.7 of this one's speed. It allows 0.7 s for the claim, and 0.08 s for a commit.
Each figure is the range of three runs, with old and new side by side. The new code also has a quicker locator and writer of lines, which give about a tenth.

| | Commit 3272ed1e | With its own past |
|---|---|---|
| A warm standby's silence | 0.98 to 1.00 s | 0.90 to 0.93 s |
| A cold one's | 1.50 to 1.58 s | 1.53 to 1.55 s |
| That of a node with no core; then over 2 s late for | 3.1 to 3.4 s; 3.7 to 5.0 s | 2.2 to 2.5 s; 0.6 to 1.6 s |
| A young holder's first half minute, µs a report | 69 to 86 | 54 to 67 |
| A new standby is ready after | 6.4 to 6.5 s | 1.8 to 1.9 s |
| Its first 22 s, which include reading back, µs a report | 21 to 23 | 24 to 26 |
| One call of `resting_saw` 8 s into each term, CPU s, in one run | 16, 27 and 45 | 0.06, 0.11 and 0.11 |

The last row was called by hand, since that world has no unplaced saw. Any holder of a busy part could have met it, young or not.

## Wrong guesses

- We took the reading of saws' lines for the cause of the long silences, since it begins three seconds into a term. Reading their reports was ten times as dear, and the traced run did neither during its load. Its one long silence was that of a node with no core at all: see [standbys that are there when needed](standbys-when-needed.md).
- The first version sifted whole blocks of lines for a block of the index. The two do not always begin together, so some lines were kept twice. A comparison with the archive's answers found that.

## What stands in the way

A core that has no tracks must follow six seconds of reports before its first line, which is 0.3 s of CPU time. A new one also begins its tables and reads 20 s of the feed, for 0.7 s more.
Following less would leave open sounds to the backfill. Only a warm standby meets the second, so the work went into having one.
