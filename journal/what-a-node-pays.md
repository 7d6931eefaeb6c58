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

The rise of the first p99 did not come again, and [chance can explain it](writing-lines-together.md#fernmoors-slowest-1). In a later pair of one commit, it was 42 ms with plain bodies and late records, and 48 ms without.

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

## What the scripted node left out

A live node cost more than its parts did by themselves. Profiles of live sites, of 12,000 arrays on one machine and of a province on six, show why.

| Cause | Size |
|---|---|
| Code runs cold. Each stage runs once an entry, after the cores have had the caches. | A live node of 12,000 arrays takes 0.3 to 0.4 of a core, and a scripted one of 65,000 takes 0.5. Reading a report takes 0.4 µs warm and 0.9 cold. |
| Waking another process is dear on a virtual machine. | About 0.1 ms for each message to a core or to etcd |
| The archive stored every part's checkpoint with every write. The script has none. | With 10 parts, 7.4 ms and 1.2 MB a write. With 36, 47 ms and 8 MB. |
| gRPC's library passes each message through three threads. | 0.03 to 0.07 of a core in its threads, and 0.14 at the reserve |
| The script's gateways are quicker than the simulator's. | 3,300 requests a second at a node, where six real machines got about 1,100 |

## A front process, and the rest of that round

Each figure is the range of three runs of `bench.whole_node`, in turn, on a 32-core machine that ran only those. Several shared it at once.

| Cores of one node | 02bb380f | With no front | With the front |
|---|---|---|---|
| Province: the loop | 0.39 to 0.47 | 0.39 to 0.45 | **0.27 to 0.31** |
| Province: all six nodes' processes, µs a report | 61 to 72 | 55 to 63 | 58 to 64 |
| Reserve, over TLS: the loop | 0.74 to 0.86, and three runs of six fell behind | 0.73 to 0.82 | **0.53 to 0.64** |
| The same with an admin's whole feed | | | 0.66 to 0.74 |
| The same as gatherer and leader | | | 0.71 to 0.75 |

**The loop is a third lighter, but the sum fell by only an eighth, where the aim was a half.** The gatherer misses its aim of 0.6. One of its three runs fell behind,
probably because the script must append one entry at a time.

| Change | Gain by itself |
|---|---|
| The front process | The last two columns. It took 0.14 of a core at the province, over half of it in the kernel, and 35 MB. |
| The front reads into one buffer | With TLS a request's I/O takes 29 µs for 50. A fresh process maps and unmaps 256 KiB for each read otherwise. This came after the table. |
| gRPC on the event loop | The process from 0.50 to 0.46 at the province, with the loop the same |
| Checkpoints have rows of their own | A write of the state takes 1.9 ms and 0.15 MB with 10 parts, and 4.6 ms and 0.4 MB with 36. The table does not show it. |
| The search for races stops at the last touch that was seen; buckets are fetched ahead; varints are read by the word | Applying and routing a recorded log of the reserve takes 0.147 of a core for 0.172, with the same digest and messages. The three gave 0.009, 0.009 and about 0.004. |
| The archivist starts from 3.5% of a core, and at once above 30,000 arrays | No CPU time. On six machines a write took 220 ms on a thread that shared Python's lock with the loop. The gain there is not measured. |

[The earlier process for sockets](not-shipped/socket-process.patch) passed every request to the node, and cost more in all than it took from the loop. The front is that
process with one thing more: the node names a head that it has accepted, and then gets only such requests' bodies, in one stream that it reads once for each record.

| Also tried | Result |
|---|---|
| A front that also has the tokens, admission and parsing | Not built. It would need the roster, the hints and 220 MB of compiled code, to take a further 0.015 from the loop. |
| A front on every site | Not built. A lone request would wake two processes, and a small site's loop is idle anyway. |
| Polling gateways' sockets in the node, with no transports | A request's I/O takes 13.4 µs for 13.8, and 25 for 29 with TLS. The kernel is the cost, so compiled handling could not halve it. |
| Letting the loop sleep 4 ms whenever it is idle, so that it wakes less often | 0.44 of a core for 0.46, and every hop waits longer |
| Huge pages for the whole process | The loop takes 5% less, for 35 MB. But all three runs of the gatherer fell behind after the pages were moved. Not shipped. |
| One compiled call for an entry | Not built. Three quarters of applying reports is already in compiled code, and most of that is misses of the cache. |
| Quicker compression of lines | 98 µs a block for 179, but 4% larger, and only 0.002 of a core |

Small sites start no front. These pairs ran side by side, once, on a machine at a load of 85, and also differ by other work of the same hours.

| | 02bb380f | After |
|---|---|---|
| Fernmoor at its peak: the three node processes, cores; the largest | 0.84; 332 MB | 0.70; 324 MB |
| An acknowledgement, p50 / p99 | 20 / 44 ms | 18 / 44 ms |
| Third report to feed, p50 / p99. The rise was not traced. | 40 / 264 ms | 42 / 485 ms |
| An idle site of 60 arrays: a node process's share of a core | 1.3 to 1.5% | 0.7% |

## A crowd of returning clients

A province on six slow machines collapsed with 2,000 clients. Those of a late node left, and each new stream cost another node's loop milliseconds: all
regions were written out for it, and eight streams caught up in every turn. A node that was behind applied only one entry in such a turn. So that node was late too.

`python -m bench.returning_clients` has 500 clients come back every 1.5 s. These ran side by side on a full machine, once each.

| | Streams that fell silent | Acknowledgement, p99 | Requests refused |
|---|---|---|---|
| 02bb380f | 93% | 9.1 s | 146 |
| Regions written once; catching up only on an idle loop, or in a fifth of a busy one; keepalives meanwhile | 5% | 0.4 s | 0 |
| And applying gets three quarters of a crowded loop | 0 | 0.6 s | 0 |
| The same with 1,000 clients | 86% | 3.3 s | 0 |
| And 8 connections accepted in a turn, for 32 | 66% | 1.0 s | 0 |

Clients that never back off can still keep each other out, as also happened with 500 when the node got only 0.6 of a core. Opening a stream takes about 0.5 ms in
aiohttp, and one that has given up costs as much.

## Other work for the whole reserve

| Work | Cost |
|---|---|
| Placing 36 parts and 130 districts on 20 nodes | 18 ms |
| An epoch of the stitcher: maps and times; times alone | 1.4 s; 0.3 s |
| A node's overview of an epoch, at most every 10 s unless it is asked | 87 ms, on a thread |
| `status`: the first; again; the longest hold of the loop | 0.34 s; 0.01 s; 9 ms |
| The look at silent arrays, every 10 s | 16 ms on the loop |
| Opening the ledger at a restart | 1.8 s |
| A summary of the whole site | 7 to 14 s, in the historian |

## At the reserve's full rate

On twelve machines, sealing and looking up repeats were a fifth of a node's samples, and held Python's lock. Each figure is of three runs of `bench.whole_node`, in turn, with the three rows side by side.

| Cores of one node | e4f3a5b7 | After |
|---|---|---|
| Reserve, over TLS: the node's process | 0.68, 0.56, 0.63 | 0.46, 0.59, 0.48 |
| With its front and helpers | 1.21, 1.00, 1.11 | 0.95, 1.08, 0.93 |
| The process as gatherer, at half speed and doubled | 0.94, 0.88, 0.97 | 0.75, 0.87, 0.75 |
| Province: all nodes, µs a report | 58, 59, 65 | 57, 66, 57 |
| The reserve's node process, MB | 1,290 | 1,540 |

**The aims were 0.35, 0.7 and 40 µs, and none is met.** In the second run afterwards the script fell behind, and the node refused requests until the end. The old code did the same once on a full machine.
Why was not traced. A node of 130,000 arrays that was paused for 4 s of the site's time refused nothing 6 s later. The province's script has no look-ups, checkpoints or plans, so it shows little of this work.

| Change | Gain by itself |
|---|---|
| A large site's sealer and two readers have processes from the start | That work was 24% of a real node's samples, and is now about 2%. Each process takes about 200 MB. |
| A look-up unpacks only two columns, and no block whose late times cannot match | With the row above, look-ups fell from 8% of the nodes' samples to under 1% of their helpers'. |
| Huge pages for each array's last reports | 78 ns a report for 190. Filling them first takes up to 2 s more of a virtual machine's CPU time. |
| Busy rings keep their pages, and the cores' shared reports are such a ring | With the row above, 7 page faults a second for 8,500, at half speed. It takes 130 MB more for each. |
| A line is read once for all of a node's cores | 0.017 of a core for about 0.03, with three cores |
| A large site's searches wait for the historian | The first cut of a mapped reserve had taken the leader's node to 4.4 GB. The historian now needs that memory. |
| Applying stops at 48 MB that the archive lacks, for 16 | At the reserve 16 MB is 2 s, which the slowest 1% of writes took. Not measured. |
| The archivist gets its tables by a file in memory, with no copy of the ring and no unchanged checkpoints; a busy front does not wake the node | Not measured by themselves |

| Not shipped | Why |
|---|---|
| Huge pages for the rings | One that the host has taken back costs 2 ms a MB, where small pages cost 0.6. |
| Telling each observer only of its kinds of record | The four that would gain take about 1% of the loop. |
| Keeping the last reports only of the arrays that a node hears | Every late report of a gateway that had moved would be looked up in the archive, just after a loss. |
| Tokens and parsing in the front | Tokens are judged once for a connection. Parsing is 3% of the loop, and would only move. |
| A cheaper archivist | It takes 0.16 of a core, and the sealer 0.03. Zstandard is a third, SQLite a seventh, and nothing else over a twentieth. |

Half of what is left on the loop is the interpreter, with no line above 1%. One limit is near: a batch that has missed 524,288 touches is void, and the reserve makes that many in about 2 s.

## What stands in the way

| Of a province node's 0.48 | Cores | Why it stays |
|---|---|---|
| The front: 3,300 requests and 2,000 writes to clients a second | 0.14 | A write takes the kernel 10 µs or more. |
| Applying, routing and matching lines | 0.11 | Cache misses, and Python that runs cold once an entry |
| Making records | 0.05 | A third is reading JSON. |
| Timers, the log's connection and the loop itself | 0.12 | Forty entries a second each wake it several times. |
| The archive | 0.06 | Compression and SQLite are over half. |

Half of the loop's time is in the interpreter, spread over hundreds of lines. Only fewer entries a second would shrink all of that at once, and that lengthens the wait.
