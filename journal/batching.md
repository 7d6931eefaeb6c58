# Batching: the log's cost is its number of entries

## The problem

At Fernmoor's peak, gateways that pass each report on at once make about 500 requests a second. The first version
sent a record at once if none had gone in the last 5 ms. Acknowledgements were quick (p50 6 ms), but each node used
1.7 cores of the two that it may have, where the target is one.

The guess was that tabulating and applying reports was the cost. It is not: hot, they take 54 and 33 µs a record.
Profiles were flat, with a quarter of the node's time in gRPC's threads and as much in the kernel. An entry costs
about a millisecond in the node and another in etcd, **on every node**, whatever it holds.

## Options

`python -m bench.service --cores 2 --variant V`, seed 1, 20-25 s each, three nodes on one shared 32-core machine.
Its load average was 13 to 38 from other work on the same cores, so medians and CPU can be compared and tails cannot.
CPU is node, etcd and core together, averaged over the nodes.

| Variant | Entries a second | Cores a node | Ack p50 | Ack p99 |
|---|---|---|---|---|
| Each node alone, no gap (`own-0`) | 560 | 1.09 | 5.7 ms | 31 ms |
| Adaptive, 12 ms gap (`own-12`) | 328, 333 | 0.93, 1.00 | 14.5, 14.3 ms | 58, 27 ms |
| Adaptive, 20 ms gap | 234 | 0.76 | 18.6 ms | 38 ms |
| Fixed, every 12 ms (`fixed-12`) | 335 | 0.92 | 14.7 ms | 33 ms |
| Fixed, every 20 ms | 234 | 0.61 | 17.3 ms | 30 ms |
| Through the leader, 0 and 10 ms (`pool-0-10`) | 138 | 0.82 | 12.2 ms | 25 ms |
| Through the leader, 8 and 8 ms | 166 | 0.72 | 16.1 ms | 39 ms |
| **Through the leader, 5 and 10 ms** | **139** | **0.71** | **14.5 ms** | **28 ms** |

The first five rows, but for the second run of `own-12`, were measured before an entry could hold several records.

**Fixed against adaptive.** At peak they are the same thing, since there is always something waiting. They differ
on a quiet site: on `grove` the median acknowledgement was 9.7 ms adaptive and 15.0 ms fixed, at the same CPU. A real
forest is nearly always quiet, so adaptive it is. Fixed at 20 ms was cheaper than adaptive at 20 ms, probably because
the nodes shared one clock and their writes met in etcd; at 12 ms the effect did not show.

**Through the leader.** With each node batching alone, entries grow with the number of nodes, and a gap long enough
to save the CPU uses up the 25 ms for an acknowledgement. So a busy node passes its records to the leader, which puts
them in one entry with its own reports, beats and lines. Passing a record costs far less than an entry does.

The relay promises nothing. A sender that does not see its record in the log within 0.1 s appends it itself, and
a second copy is harmless already. Where records are gathered, and the gap, have since changed: see [write-path.md](write-path.md).

## What is left

The node process is still 38-47% of a core. Under 15% is this layer's own Python; the rest is spread over HTTP,
gRPC and waking up. The least disturbed run, with `own-12` and no confinement to cores, had an ack p99 of 17 ms
and a p99 of 23 ms from a first revision's newest report to the client.
