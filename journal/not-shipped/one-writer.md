# One writer, one commit

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

In release 0.3.0 a report crossed the log, and then its line did, each behind a batching timer. On three 2-core machines the third
report reached a client in 46 / 134 ms (p50 / p99), and the target is 25 / 150. Locating beside the write had been tried
([the-wait.md](../the-wait.md#locating-beside-the-write)). It was 8 ms faster, but it guessed ids, and any node's own append spoiled the guess.

## The design

Only the leader commits reports, so it knows their ids. It gives them to its core, and appends them with the lines that come back.
[architecture.md](../../docs/architecture.md#the-way-of-a-report) has the steps.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides what is stored? | Still the ledger. The writer only *foresees* its verdict, by the same code, and its `Feed` carries a checksum of the forecast. A wrong one voids the lines and ends the term. | The writer decides and the ledger obeys. A fault in the writer would then store a report twice on every node. |
| New names, seals, and reports that may repeat old ones | They go ahead, and the next entry waits for them. | A second copy of the roster and of the marks of repeats, to be rolled back. These records are rare once a site has a map. |
| How does a core forget? | It begins again from the archive, in the same process. It is a standby by then. | Undoing reports in the locator. The price of the simple way is that this core learns the radio and the clutter afresh. |
| The second entry overtakes the first | It is sent again unchanged, so the forecast holds. | A takeover, as for other void entries. One late append would then cost a stall. |
| A node reaches a majority but not the leader | It offers its records through the log. | 503. Release 0.3.0 stored them, and so should this. |
| No core works anywhere | A node leads without one. | Waiting for a core. A report that crashes cores would then never be stored, and be sent for ever. |

Entries of reports are signs of life, so a leader with a stuck core no longer falls silent. It has to resign by itself.
An earlier release would take the reports in a void entry for stored, so the log's format is now 2, and an upgrade stops every node.

## What each change gave

`GOMAXPROCS=1 python -m bench.service --clients 200 --gather-ms 5 --duration 30 --variant V`: a calibrated `fernmoor`, about 680
reports and 200 requests a second, three nodes on one 32-core machine. Its load average was 20 to 90 from other work, which moves every figure by more than
these choices do. So the two sides of each row ran **at the same time**, once, and rows cannot be compared with each other. The
gap was chosen on these runs. Times are in milliseconds, p50 / p99. CPU is nodes, cores and etcd, in cores.

| Old path, then the variant | Seed | Newest report to client | Acknowledgement | CPU in all | On the busiest node |
|---|---|---|---|---|---|
| No gap, two entries in flight | 11001 | 27.5 / 55, then 17.1 / 49 | 17.2 / 35, then 16.2 / 44 | 1.67, 2.20 | 0.64, 1.05 |
| No gap, one in flight, beats sharing entries | 11001 | 30.1 / 63, then 20.0 / 48 | 18.7 / 39, then 20.1 / 45 | 1.57, 1.73 | 0.61, 0.81 |
| A gap of 10 ms | 11001 | 30.9 / 106, then 21.8 / 85 | 18.5 / 52, then 21.3 / 74 | 2.46, 2.55 | 0.95, 1.18 |
| About 9 ms | 11004 | 31.9 / 62, then 22.0 / 51 | 20.0 / 38, then 21.1 / 43 | 1.57, 1.79 | 0.60, 0.83 |
| About 7 ms | 11006 | 21.3 / 39, then 16.2 / 32 | 13.5 / 24, then 16.1 / 25 | 2.15, 2.25 | 0.83, 1.04 |
| 6 ms | 11001 | 18.6 / 35, then 12.3 / 23 | 12.0 / 24, then 12.1 / 22 | 2.00, 2.38 | 0.78, 1.12 |
| **As chosen: about 5 ms at this load** | 11006 | 32.6 / 81, then 22.1 / 68 | 20.3 / 43, then 20.9 / 45 | 2.11, 2.59 | 0.81, 1.19 |

The shared entry by itself, against the same writer with every report going ahead (`ahead`, seed 11003, a gap of about 9 ms): the line
takes 21.4 / 50 in place of 29.5 / 59, and the acknowledgement 20.3 / 41 in place of 16.8 / 38. That is the whole gain, and its price.

**I expected less CPU, and it is more.** The cost is by the entry, as [batching.md](../batching.md) found, and the leader's profile is flat: the
writer's own Python is about 1% of it. The old path's entries of lines already took the waiting reports along, so one commit in place of two
saves no entries. An acknowledgement now also waits for the core. To keep it as quick as before, entries must leave more often, which is
the extra fifth. The busiest node gains more, because it now has both the leader's core and etcd's lead.

So the design's "no timers" was not kept. With no gap, a site makes an entry for nearly every request. The gap now follows the load
(`cluster/serving/pacing.py`): none on a quiet site, and 25 ms in a large cell, which shares its machine with other cells' replicas.

From a cold start, `bench/live.py fernmoor --seed 11005 --duration 270 --clients 200`, both at once, with a gap of about 9 ms and a load average of 25 to 70:

| | Old path | One writer |
|---|---|---|
| Third report to feed | 40 / 353 | 30 / 355 |
| The same in the last quarter, p50 | 30 | 23 |
| Acknowledgement | 19.0 / 52 | 20.3 / 69 |
| Lost, stored twice, breaches of the order | 0 | 0 |
| Ellipse misses; median semi-major axis; recall | 0.37%; 40.2 m; 100% | 0.41%; 40.2 m; 100% |

Both miss the target here. The slowest 1% is the same on both sides and far longer than any commit, so it is probably the locator's waiting.
These runs have no network between the nodes, and say nothing certain about 2-core machines.

## Where etcd leads

The lead now follows the leader's seat, so an entry is not forwarded. A failure of that machine is then an election and a takeover in a row,
and every node's acknowledgements wait for both. `--fault kill` or `pause`, on the leader, with the longest gap between lines in seconds:

| | Kills, seed 11002 | Pauses, seed 11007 | Acknowledgement's p99 with the kills |
|---|---|---|---|
| Old path | 0.34 to 0.37 | 0.39 to 0.45 | 42 ms |
| One writer | 0.37 to 0.49 | 0.46 to 0.75, at a load average of 127 | 311 ms |
| With the lead kept off the seat (`apart`) | 0.35 to 0.52 | | 322 ms |

Keeping them apart shortened nothing that could be seen. It may still be better on small machines, since it should spread the CPU. That needs separate machines to settle.

## In cells

On five 4-core machines, seats went to whichever node was ready first: one node led four cells, and another calibrated five. Hence the
lineup, in which the third replica's core also rests. With the park at 85% of those machines, the core took 30 ms and 82% of entries went ahead
after waiting for it in vain, so the writer now waits only for a core that was prompt last time. The core still gets the reports before their commit.
The archive was 14% of a cell's process. It is now written a third as often when busy, and compresses plane by plane only a finished chunk.
These changes went in together, and their gains were not measured one by one.
