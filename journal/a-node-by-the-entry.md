# A node, item by item

Nodes cost 54 µs a report at the province and 74 at 130,000 arrays, against a floor of 9. Every node pays for the whole site's log, so this decides
whether 260,000 arrays can be held. It follows [what a node pays](what-a-node-pays.md).

## Method

`python -m bench.node_tape` applies, routes, writes and seals one tape of scripted entries, and empties the processor's caches between entries. It prints the ledger's digest and
checksums of the stored reports and lines, which were the same before and after every change here. The machine was at a load of 30 to 55, and one version's time moved by up to a half
between runs. So **figures in one row ran at the same moment**, once each, and only their ratio means much.

| Cores, before (3272ed1e) and after | Applying | Routing to three cores | Writing | Sealing | All |
|---|---|---|---|---|---|
| 260,000 arrays | 0.175, 0.140 | 0.045, 0.037 | 0.172, 0.136 | 0.030, 0.024 | 0.426, 0.339 |
| 130,000 arrays | 0.097, 0.076 | 0.031, 0.028 | 0.095, 0.076 | 0.018, 0.016 | 0.244, 0.198 |
| 800 arrays | 0.0079, 0.0070 | 0.0044, 0.0039 | 0.0076, 0.0080 | | 0.0205, 0.0194 |

The floor at 260,000 arrays was put at 0.19. **That is a fifth off, and far from it.** The row of 130,000 came before the quicker copy of bytes.

Fernmoor was run live once, side by side with 0.8.0, and with the session's other changes. Its lines' median wait was 52 ms for 50, and the slowest 1% 225 for 258. Acknowledgements took 20 ms in both, and the nodes 0.74 of a core for 0.77.

## What each change gained

| Change | Gain by itself |
|---|---|
| A usual record of reports is applied in one compiled call, and a batch of lines in four for about nine. Only first lines' times are read. | Applying takes 0.77 of its time. |
| Each core's reports and lines are picked by compiled code, and the shared reports are copied into a mapping | Routing takes 0.82 to 0.9. |
| The archive's planes, tiles and ranges are made by compiled code | Writing takes 0.8. The blocks' format is the same, and they are 0.5% larger. |
| The archivist leaves the state's regions, districts and seats encoded | Decoding them was 3.4% of the helpers' samples on twelve machines, and no longer shows. |
| A copy of bytes is checked once, and not at each byte | Joining 1,000 lines takes 15 µs for 87. A node copies a line about six times. |
| [Fewer turns while writes are slow](#fewer-turns) | The loop takes 0.30 of a core for 0.33, with appends of 0.1 s. |
| [Entries are bounded by their mean size](#fuller-entries) | 13% fewer entries at 130,000 arrays and above, in virtual time |
| A busy site's shared reports keep their pages through hurried writes | Faulting them in again was 2.6% of a node's samples on twelve machines. The gain is not measured there. |
| A change of a region follows only what has changed, in the ledger and in the hub | With 1,280 regions it takes 0.10 ms for 0.76. On twenty machines the passes over all of them were 10% of a node's samples. |
| The arrays' marks are compressed as reports are | 13 ms for 24 at 130,000 arrays, every ten seconds, and 4% larger |
| The archivist lists a sealed segment, and not a thread of the node | That was 1.1% of a node's samples on twenty machines. It only moves. |
| A message from etcd is joined once from its frames | 24 µs for 38, for 100 kB |
| A reader of the archive drops its maps when it is closed, and the node's own after the start | 48 MB for each copy of a province's archive that a node has served, and 34 MB in every node |

**A wrong first try.** The shared reports at first kept their pages if the last four writes held a sixteenth of the ring. A tape showed the gain, and twelve machines showed none: each epoch brings a few writes at once,
which looked like a quiet site. The node's memory fell by 100 to 180 MB every ten seconds or so, which gave it away. Twenty writes are counted now.

The reader's row came from the same run. The node that had given eleven others its archive held 1.1 GB more than they did, until a full collection 12 s into the load.

### Fewer turns

A node makes its record as late as the next entry allows. Once a write takes longer than the spacing, every record counts as late, so the node made one after every entry.
That is just when its machine is full. Now it makes records, and passes news to its cores and clients, at most three times in a round trip, and at least every 60 ms or so.
This has no effect below a round trip of 45 ms, and a small site's gap is shorter in proportion to its load.

`bench.whole_node --arrays 130000 --nodes 12 --parts 18 --delay 0.1` gave 0.336 and 0.331 of a core without it, and 0.304 with it. A report was acknowledged 262, 275 and 271 ms after it was due. A second run with it is void,
since the loop waited four times as long as it ran. The script does not show what other nodes save by fewer records, or cores by fewer steps.

### Fuller entries

An entry left early if the next record would take it past 100 kB, since etcd keeps its last 6,000. But a record of lines has about 14 kB, and a piece of a district's version 96. So 130,000 arrays made 64 entries a second, where their bytes need about 50.
Only the mean matters to etcd's memory, so an entry may now use what earlier ones left. With such records the mean is 99 kB for 87. A replica's etcd then holds about 0.1 GB more.

## What did not help

| Tried | Result |
|---|---|
| The front sleeps for 2 ms after passing bodies on, unless the node writes to it | It woke half as often, and took 0.136 of a core for 0.143, which is within the noise. Over half of its time is the kernel's, for 6,000 writes a second. |
| A slice of 0.3 or 1 ms for the loop, beside cores at a niceness of 4 | In a model of the loop it woke in 0.13 ms for 0.3, and finished its work no sooner. A niceness of -5 halved that delay, but needs a privilege, and [delays the holders](the-log-on-twenty-nodes.md#etcd-waited-for-a-processor). |
| A larger window for appends | A wrong guess: etcd gives 1 MB, and no append of up to 200 kB waited for it. On an idle machine one of 1 kB takes 2.8 ms, and one of 100 kB 7 ms. |
| Telling each observer only of its kinds of record | All nine take 0.009 of a core at 130,000 arrays, and the calls that could go take 0.0025. |
| Fetching the repeat index's rows 16 or 32 ahead, for 8 | 83 and 96 ns a report, for 78 to 88 |
| Joining a table's constant planes to their neighbours | Zstandard takes 320 µs a tile for 390, which is 0.002 of a core. |
| A format that leaves constant and random planes out of Zstandard | 220 µs a tile for 430. That is 0.005 of a core at 130,000 arrays, for a second format of blocks. Not built. |
| Packing columns into fixed widths of bits | By arithmetic, 27 bytes a report for 19. Not built. |
| Writing the archive every second, for every half | It would save an estimated 0.01 of a core, and a takeover may wait for a write. Not built. |

## What stands in the way

**The repeat index** is the largest single item, at about 190 ns a report on a busy machine. Most of that is the write of each report's key into a table of 1.8 kB an array.

| A model of its usual path, at 260,000 arrays, in two runs | ns a report |
|---|---|
| As it is | 83, 145 |
| Marks in one line of the cache, and keys in another | 58, 89 |
| Marks in one line, and keys in one ring for the whole site | 23, 33 |

The last would save about 0.03 of a core at the reserve. But the model leaves out the marks of forgotten reports. And a ring remembers by the site's time, so more of a backlog would be looked up in the archive just after an outage. It is not built.

**Code that runs cold** is most of the rest. On a live site of 9,000 arrays, with a front and an archivist, each task's steps were timed by CPU time:

| A node that neither gathers nor holds a part | Cores | For each turn |
|---|---|---|
| Applying an entry of four records, and passing it on | 0.040 | 0.9 ms |
| Making, relaying and answering a record of 80 reports | 0.042 | 1.1 ms |
| Reading the log | 0.008 | 0.2 ms |
| Some thirty timers and chores | 0.028 | |
| The event loop itself, TLS and the kernel | 0.025 | |

That is 0.14 of a core at any size above 6,000 arrays, or 14 µs a report at the province, and the gatherer pays 0.055 more. No step of it is worth over 0.01. Only fewer entries, which lengthen the wait, or a node that is not in Python would shrink all of it.

**A gatherer's machine that is very slow** costs every node. On twenty machines the host took a third of one, and its node fell behind the log while its etcd still led. All others then appended for themselves, and made 200 entries a second
for about 115. There is no second gatherer, since their writes would pass through the same etcd member. The lead must move.

**The window of live reports** holds half a second of what a node has lately stored, so it opens only while a commit takes less than that. In the same run beats took 0.23 to 0.49 s, and the load began as a step. Every node
refused reports within 8 s, while its window was still small. The window was not widened, since it is what keeps beats prompt on a slow log.

**On full machines the wait is the append's.** Twelve machines with 10 to 25% idle gave appends of 99 ms and acknowledgements of 130. With a third idle they gave 14 and 45. So the bundler and the relay add about 30 ms in both, and the rest is waiting for processors.
