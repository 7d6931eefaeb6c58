# Storing and reading calibration by district

## The problem

An epoch was one calibration of the whole site, and every core and every node unpacked it. On a drawn site of 130 districts
(`python -m bench.stitcher`), composing it took 1.4 s of CPU, and an epoch comes every 4 s. There would be 80 cores and 20 nodes.
`status`, the metrics, the census, the problems and restating all read it.

All figures are CPU time from single runs on a shared machine, unless they say otherwise. Options without figures were reasoned about, and not built.

## Where versions are kept

| Option | Verdict |
|---|---|
| A segment for each district's chain, as for a small site's epochs | 44,000 files a day, by estimate. Longer chains leave about 190 MB open in SQLite, which a rejoining node copies. |
| A table with a row for each version | It grows by a million rows a day, in the file that a rejoining node copies. |
| **One series for all chains, in which each block names the one before it** | Chosen. The ledger keeps only the blocks that the next epoch may name. Sealing, fetching, scrubbing and backups needed no new code. |

The price is that retention can delete only a whole segment of 512 versions. A busy reserve moves some map in nearly every one, and then keeps all.
That is at most a third of what its lines take, which are also kept. A second series for the versions that move a map would thin them, but each of those would have to be a key frame.
I had guessed that they are rare. On `churn`, a district's map counted as moved in 30% of epochs, and in 90% during a cold start of 9,000 arrays. So that was dropped.

A quiet district's 32 versions could lie in 32 segments, all of which a node needs to start. So a chain also begins anew after 5,120 blocks of any district.

## Their size

The review had estimated 0.9 bytes an array a second. On `churn`, a district of 1,188 arrays made a version every 7 s, and most of it was the last bits of 64-bit estimates.

| One version | As it was | Rounded to 0.25 mm and 0.25 µs |
|---|---|---|
| Key frame | 209 kB | 143 kB, with 7 kB of overview rows added |
| After a solve | 187 kB | 115 kB |
| New clocks | 21 to 23 kB | 12 to 15 kB |

## What a reader pays

| Change | Before | After |
|---|---|---|
| A core composes only its 15 districts | 1,400 ms | about 240 ms, at 16 ms a district |
| It repeats only the steps whose inputs changed | about 240 ms | 37 to 49 ms, unpacking included. With every map young, 12 ms a district |
| A node reads a stored row of 28 bytes for each array | 1,400 ms | 45 ms |

The row is made by the district's writer. Deriving it in the reader would mean keeping or unpacking every district's placements and clocks, which is 170 MB on every node.

## Restating

Nearly every line is from an earlier epoch than the one in force, so each needed two maps. Now the writers compare each version and each stitch with the last in which
they saw a change, and the ledger records by district since when the map has been steady. A line that was solved since then needs no map. Older lines share the survey of that one epoch.

The tolerance could have added up, so `python -m bench.restating_by_district` compares this with restating by the whole maps. That was run on a simulated node with 500 arrays of `churn`
in four districts, tied, for 520 s. Of 13,297 lines, 1% were restated. The two ways differed by at most 0.09 of the semi-major axis, and by 0.005 at the 99.9th percentile.
No ellipse was smaller by district, and the widest ratio was 1.38.

A search by area fitted one motion to about 15 epochs of a frame's life. By district that is an estimated 2 s for each new area, and a minute for a map that is zoomed out.
A frame in force now gets a slack of 1 km and no fit. The furthest move in that run was 9 m. A bound from the maps themselves would load one for each change in the span
that is searched, also where there is no event. So a move of over 1 km within a frame is missed, and a strict xfail says so.

## Alerts

The first guess was that the courier's 8 alerts a round were the limit. `python -m bench.alert_load` showed two others first.

| At 21,000 lines a second | Opened within a second of the end | Event loop |
|---|---|---|
| One tool for one square in 130, with a record of every gunshot of the site | 86 of 138 | 27% |
| With records only of those within 1 km of its square | 134 | 31% |
| Reading all new lines in each round, and resting 0.25 s between rounds | 134 | 11% |
| No tool | | 9% |

The bench had a fault when the first, second and last rows were taken: its times were not rounded, so its lines took a slow path. So the loop's figures are not comparable between rows.
A courier had read one page of lines for each round, so it fell behind as soon as a round took 50 ms.

## Recognising resent reports

In a live run of 65,000 arrays, looking resent reports up in the archive was 14% of an overloaded node. A block's 64 ranges of time rule out little, since it has the clocks of thousands of arrays.
These are milliseconds for one look-up of a second's reports, on that run's archive.

| | One gateway | Eight | The same, within 20 s of earlier look-ups |
|---|---|---|---|
| Every block whose ranges hold a time | 291 | 378 | not timed |
| Only the tiles of those arrays' ground | 37 to 59 | 181 to 221 | 35; 156 |
| Also keeping a key for each report of a tile, in the cache of whole blocks | 98 | 397 | 48; 252 |
| **The same in a cache of their own** | 75 | 298 | 22; 50 |

The keys slow a lone look-up. They were kept because resends come many at a time, when a node can least afford them.
