# What a node pays

A province paid 86 µs a report in its nodes, and a node of the reserve needed 1.34 cores on its event loop. The profile was
flat, and over half of it was the interpreter. The cost followed messages: requests, records and entries.

`python -m bench.whole_node` runs one real node against scripted peers, with real gateways and clients. The machine had 32
cores at a load of 20 to 40, so two runs differ by a tenth. **Figures in one row ran at the same moment**, once each.

| Cores of one node | Before | After |
|---|---|---|
| Province, in three rounds: the loop | 0.58, 0.55, 0.55 | 0.38, 0.37, 0.37 |
| All six nodes, µs a report | 83, 79, 79 | 59, 56, 57 |
| Reserve, over TLS, at half speed and doubled: the loop; all its processes | 1.20; 1.63 | 0.78; 1.17 |

Single runs at other moments gave 49 to 57 µs at the province. The reserve's pair came before the last trims, and later runs gave a loop of
0.70 to 0.80, or 0.62 without TLS. The aims were 45 µs and 0.6, and **neither is met**.

Small sites pay nothing that shows. These pairs of three nodes also differ by other work of the same hours.

| | Before | After |
|---|---|---|
| Fernmoor at its peak: third report to feed, p50 / p99 | 16 / 29 ms | 16 / 92 ms |
| Newest report to feed, p99, which leaves out the locator's wait for evidence | 26 ms | 27 ms |
| An acknowledgement, p50 / p99 | 9.1 / 19.6 ms | 9.0 / 19.5 ms |
| The three node processes: cores; the largest | 0.74; 325 MB | 0.71; 329 MB |
| An idle site of 800 arrays: a node process's share of a core | 1.2 to 1.3% | 1.2 to 1.3% |

The rise of the first p99 was not traced, and did not come again. In a later pair of one commit, it was 42 ms with plain bodies and late records, and 48 ms without.

## What each change gained

| Change | Gain | How it was measured |
|---|---|---|
| Gateways return to their own node | One node of three no longer keeps most of the reports. | The answer to an open request undid each return. A test shows it. |
| The hub hears of an entry's lines at once | From 0.09 to about 0.06 of a core, at the province | Its share of two profiles |
| Small requests are read together | Intake from about 0.33 to 0.14 | Timers before; the run with `--own 0` after |
| An admin's lines are written by compiled code | A line takes 2.5 µs warm, and about 9 in a reserve's node. It was 22. | A profile, with a client of the whole feed |
| News is passed on at most every 15 ms | Nothing at the province. At the reserve it halves the calls of the hub and the routing. | Not measured by itself |
| Rows are routed from the ring with no copy; the search for a repeat ends early; the archivist's rows are sent with no copy | Those lines were 12% of the reserve's profile. | Not measured by themselves: the gain is within the noise. |
| Writing and sealing in processes | 0.2 of a core leaves the reserve's node process. The sum is the same. | `--helpers never` beside `auto` |

## Reading requests together

A request of three reports cost about 100 µs: a generator, a future, a place in two queues, an object for each report, and some forty calls.

| Way | Verdict |
|---|---|
| Make each step cheaper | No step was over a tenth of it. |
| Make the whole intake work on tables | Refusals, quotas and hints go by name and line, so all of that would be written again for rare cases. |
| **Try all waiting bodies in one compiled call, and refer the rest** | Shipped. It rests on one fact: a resend is always safe. So any request that needs more than storing is simply sent down the old way, even after its record. |

In a live site of 9,000 arrays, one request in 3,000 was referred. The reader gives up on whatever it is not sure of, and a test compares it
with the full parser on 60,000 damaged bodies. A time is part of a report's identity, so it must be the nearest float. Times of 17
digits are past the exact product, and get a long division. The cost is a second reader of JSON. Bodies with an unknown field, or another
spelling of a kind, are always referred, and pay as before. `node_variant.py singly` is the other side.

## The wait

`bench.park local --scenario province --arrays 9000 --via gateways --nodes 3 --clients 300`, one run each, one after another:

| Entries | Third report to feed: median; p99 by half minute, ms | Request to answer, ms | Nodes; etcd, µs a report |
|---|---|---|---|
| Every 25 ms, as before | 108; 567, 292, 344 | 39 | 100; 23 |
| Every 12 ms | 71; 387, 321, 337 | 22 | 137; 33 |
| **Every 25 ms, with records made late** | 72; 515, 267, 308 | 21 | 96; 21 |

A node made its record 2 ms after an entry. The gateways that this entry had answered came back later than that, so they waited a
whole round in the node, and their record another at the gatherer. Making the record just before the next entry leaves saves one round, and costs no entry.
Both p99s over 500 ms had one gap of half a second in the feed, in the first half minute. Its cause was not traced. In a later run with no such gap, no node's loop was 25 ms late in that time.
That run then lost the gatherer: the longest gap was 344 ms, 99.8% stayed on time, and no report was lost.
 The p99 is otherwise mostly the locator's own wait.
`node_variant.py busy-12` and `early` are the other sides.

Two ways of choosing the moment failed first. The spacing less twice the quickest beat was too late for every node but the gatherer, and gave 105 ms.
Then a record counted as late if it took longer than the spacing, which one that is made early and is on time also does. Now it counts as late if it comes back with the second entry.

At the reserve, entries fill up and leave every 11 ms. The same rule there makes records about 30 ms apart, and an answer takes 37 ms for 23.

## A stall

All three nodes of 6,000 arrays were paused for 20 s, at the start of a half minute. So about 35% of its sounds could be on time.

| Gateways | On time in that half minute | p99 of the next |
|---|---|---|
| Plain, with one request open | 18.9% | 1,856 ms |
| With a `Forwarder` | 34.3% | 278 ms |

Neither lost a report. A plain gateway's new reports wait behind its old ones, and no node can mend that.

## The archivist

A process that always runs would cost a small site 220 MB. So writing moves to one only while it takes over 12% of a core, as searches already did, and comes back
if that process is lost. The node still syncs the file itself. A write is done again only if the file's position shows that it did not land.

At the province it gained nothing: 50 µs a report with it, and 49 without. At the reserve the loop's own time is the same either way, at 0.71, but the process falls from 1.04 to 0.84.
**A wrong guess** was that it would cut the loop's lateness. That was 48 ms at p99 with it and 44 without, on a machine whose own queues may hide the difference.

## What stands in the way

| Of a province node's 0.43 | Cores | Why it stays |
|---|---|---|
| Its own 3,300 requests a second | 0.14 | About half is the kernel's receiving and sending, and the loop's own work. |
| 333 clients of areas | 0.08 | About 2,000 writes a second, half of them keepalives |
| Applying and routing the site | 0.13 | Cache misses in compiled code, and a long tail |
| The archive | 0.07 | Compression and SQLite are over half. |

- **Huge pages for the ledger's tables gained nothing:** 0.75 and 0.76 of a core at the reserve, for 190 MB more.
- **One compiled call for an entry was not built.** A record of one report takes 17 µs warm, and a batch of one line 38. With records made late, the reserve has
  760 and 450 of them a second. So at most 0.03 of a core is to be had warm, and perhaps twice that in a real node.
- **A process for the sockets was built, and is not shipped.** [The patch](not-shipped/socket-process.patch) lends each connection's socket to a child, which reads, writes and
  encrypts, and passes plain bytes to and from the node in batches. The node still judges every request. At the reserve its loop fell from 0.71 to 0.62, and the sum of its
  processes rose from 1.07 to 1.18. That is too little for 450 lines. With the child in use, 148 tests of the API and the feed passed without TLS. Killing or pausing it was not tested.
- **A front process that also parses was not built.** With no requests of its own the reserve's loop takes 0.44, so such a front could bring it to about 0.5.
  It is the next step if twenty machines show the loop to be the limit. The gatherer, and a node with an admin's whole feed, will show that first.
