# Clients that are behind

## The problem

On twelve machines with 130,000 arrays, 2,000 clients kept the site down for minutes. Two fifths of the nodes' samples were in catching them up. A client of an
area read the whole site's lines, and the earlier revisions of all their events, since a line passes a filter if any revision does. The nodes kept 12 s of lines,
so those revisions were often in the archive, and were read on the event loop. That made more streams fall silent, and their clients moved and caught up again.

In the run with ten clients, the one that followed the whole feed was 4 s late for a minute. The first guess was that it stayed on a node that lagged. That node's
lines were only 0.12 s late. The cause was the rule that gave clients a fifth of a busy loop. It measured a step from its start to the next request, waits for the
socket included, so each read of 4,000 lines was followed by a pause of 0.2 s. No client could then gain on a feed of over 15,000 lines a second. And only live
streams were told that their node lagged.

The same run seemed to show two leaders. It did not: the two nodes' metrics were read on either side of a handover.

## The options

| Way | Verdict |
|---|---|
| A larger cache of pages, which clients share | Not built. A page with its revisions and orders takes about 480 bytes a line, or 10 MB for each second of the reserve. |
| A set of matched events for each client | It would be lost with the node. See [fan-out.md](fan-out.md). |
| **For each recent line, a box round all the places of its event** | 36 bytes a line. A later revision widens its first line's box and copies it, so no links are needed. Only lines whose boxes meet an area get the exact test. |
| The same boxes for lines in the archive | Not built. One line costs a whole chunk of 256, so a hundred clients would read more than one pass does. |
| **One pass through the archive for all who have reached a page, in a process of low priority** | Its cost does not grow with the crowd. The client that has waited longest goes next, with any that are up to eight pages behind it. |
| A process that owns every stream | Not built. Live delivery to 100 areas takes 0.03 of a core. |

A node now keeps 30 s of lines, which is 110 MB at the reserve. Steps are charged the time that they take on the loop, and several share a turn.

## Measured

`python -m bench.late_clients 2000 10 --arrays 260000 --nodes 20 --parts 30 --slow 2` sends all of the reserve's 2,000 clients to one node at once, 10 s behind.
The other nodes are scripted. Each row is one run on a shared machine, and times are scaled to full speed. The cores are the mean of the 10 s after the crowd came.

| | Caught up: half; the last | The loop, in cores | Its timers, p99 | Acknowledgements, p99 |
|---|---|---|---|---|
| Before | not in 9 s | 1.78 | 199 ms late | 436 ms |
| Boxes as rows, compared one at a time, at 12 ns each | 3.3; 6.7 s | 1.48 | 47 ms | 221 ms |
| **Boxes as columns, compared many at a time, at 0.55 ns each** | 0.95; 1.4 s | 0.71 | 18 ms | 139 ms |
| The same crowd 25 s behind, which is beyond the lines in memory at half speed | 6.1; 7.6 s | 0.86 | 32 ms | 132 ms |
| One client of the whole feed, 10 s behind | 1.05 s | 0.67 | 8 ms | 88 ms |

The last three rows also have changes to applying the log, so their cores gain a little from those.

A new stream used to try each of 2,100 regions against its filter in Python, and every stream tried each change. Both now use the same boxes.

## What delivery adds

`soundfix_delivery_seconds` had a mean of 51 to 96 ms, which looked like a hop of its own. But a line's `published` is stamped when its core's step begins, so that
figure includes locating and committing the line, which were 41 to 82 ms. On one node of a scripted province, with 333 clients:

| | Mean | Median | p99 |
|---|---|---|---|
| From being applied to being written | 3.2 ms | 2.1 ms | 24 ms |
| From there to the client, through the front process | 1.6 ms | 1.3 ms | 6 ms |

The 24 ms is the wait of an entry that closely follows another. Passing on every entry at once would save about 1 ms of the mean at the province, and double the
cost of live delivery at the reserve. It was not changed.

A line costs a node 1.3 µs to write out for a viewer, and 3.5 µs with its reports for an admin. The Python client decodes one in 2.1 µs. So one client of the
reserve's whole feed takes under a tenth of a core at each end.
