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
A frame in force now gets a slack of 1 km and no fit. The furthest move in that run was 9 m, but a slack alone missed a sound that a test moved by 3 km.
It also missed the sounds of a former frame whose arrays had since lost their places. I first left both as limits, since an exact answer loads a map for each change in the span that is searched.
That was a wrong trade: maps change only where there are sounds, and restating those loads the same maps. So `Strays` now looks at every epoch that a search meets.

## Alerts

The first guess was that the courier's 8 alerts a round were the limit. `python -m bench.alert_load` showed two others first.

Every tool kept a record of every gunshot of the site, though it was for one square in 130. And a courier read one page of lines for each round, so it fell behind as soon as a round took 50 ms.

| At 21,000 lines a second, for 12 s | Opened within a second of the end | Event loop |
|---|---|---|
| No tool | | 8% |
| One tool, with a record of every gunshot | 134 of about 138 | 28% |
| One tool, with records only within 1 km of its square | 134 | 14% |
| Eight such tools, reading one page a round (under a profiler) | 698 of about 1,108 | 34% |
| Eight, reading all new lines, and resting 0.25 s between rounds | 979 | 38% |
| Twenty-two | 1,034 of about 3,046 | 44% |

So all tools together get about 80 openings a second. The stand-in webhook shares the node's process, so that is a low figure. More would need couriers on other nodes than the leader.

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

## What a drawn archive hid

Every call by area took under a second on the drawn archive. The archive of that live run showed three things that it lacked: long incidents, late revisions, and many clients.

| On that archive | Before | After | What changed |
|---|---|---|---|
| 300 feed clients of small areas catch up, in lines a second | 61 | 27,500 | Each had read and sorted the whole feed for itself. They now share pages of 4,096 lines. |
| | 27,500 | 47,500 | Pages of 16,384, asked for before a client's turn. Near the end, a client reads on within one turn. |
| A page of incidents of 6 km by 6 km | 8.0 s | 4.3 s | Fewer, larger look-ups, and a key for each event and incident of a block. Blocks of exactly 4,096 rows were also slow to transpose, which I put down to cache aliasing. |
| | 4.3 s | 2.7 s | A saw has a line in nearly every block of the index. Only its rows are now made. |
| A summary of that area | 55 s | 10 s | All of that, and pages of 1,000. |

A summary of the whole site still takes over 300 s. A fifth of its incidents lie so near a square's edge, or have moved so much, that each of their events must be restated.
