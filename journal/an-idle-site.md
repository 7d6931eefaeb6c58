# An idle site, and the price of an entry

## The problem

A forest is nearly always quiet, and its machines often have solar power and SD cards. With 800 arrays sending a heartbeat every five minutes, a replica
took 22 to 30% of a core and wrote 38 to 52 GB a day. The target was 4% and 2 GB, with an aim of 1% and 0.2 GB.

All figures are of single runs on a shared 32-core virtual machine with etcd 3.4.23, at a load average of 8 to 60.

## Slow beats, and not beats outside the log

Pings between nodes would write nothing. But they grow with the square of the nodes, and a holder that answers them may be unable to commit.
They were not built. A beat in the log already proves that, so it only had to become rare.

The danger is that nodes come to rest at different moments, and one takes another's rest for death. So each beat announces its own rest, and names the
position that its node had applied. Any later entry that wakes the site cancels the excuse, also if the beat lands after that entry.
A node that hears a resting beat answers with its own, so a round shares a few entries among all the nodes.

## What each step gave

`python -m bench.idle --arrays 800`, for each of three replicas:

| | Of a core | GB a day |
|---|---|---|
| Before | 22-30% | 38-52 |
| Resting beats, polls and archive; etcd's heartbeat at 40 ms for 20; its database committed every 20 s or 100 changes. These were not measured apart. | 6.5-7.8% | 1.7-1.8 |
| One thread for etcd, for two | 5.3-6.3% | 1.5-1.6 |
| 1 ms of slack on etcd's timers, and the remaining polls | 4.1-5.1% | 1.4-1.5 |
| A lone record skips the relay, and standbys get heartbeats in bulk | 3.7-4.0% | 1.5-1.6 |
| Two threads again, beside 3.2-3.6% for one at the same moment | 3.2-3.7% | 1.3-1.4 |

A single node went from 5.7% and 7.1 GB to 2.2% and 2.35 GB by resting. Pages of 1 kB in its log brought 1.5 GB, and the remaining polls 1.6%.

The aim is missed. A synced page for each request is 0.94 GB a day at this size, and etcd's heartbeat alone takes over 1%.
Holding heartbeats back to share a sync was not built: a gateway with one request open would hold a shot behind them.

## etcd's threads

Go's monitor thread woke 480 times a second in an idle member, and took 44% of its CPU. It sleeps for 20 µs at a time, which Linux's timer slack lengthens.
The log alone, for each member and for each node's client:

| | etcd, 2.7 entries a second | etcd, 80 | Client, 2.7 | Client, 80 |
|---|---|---|---|---|
| Two threads | 2.9% | 12.8% | 0.8% | 6.8% |
| One thread | 2.4% | 10.9% | 0.9% | 6.8% |
| Two, 1 ms of slack; gRPC without its bandwidth probes | 2.3% | 10.3% | 0.7% | 6.7% |
| One, 1 ms; gRPC also without its event engine | 1.7% | 9.2% | 0.5% | 5.3% |
| The same with 5 ms | 1.4% | 8.5% | 0.6% | 5.3% |

gRPC's event engine stays, since the switch is an experiment whose names change between its releases.

From that table I chose one thread, which was wrong. In three pairs of runs at Fernmoor's peak it put about 2 ms on the median wait, and a shorter gap between
entries did not win that back. Three sites at the same moment (`bench.service fernmoor`):

| | Three members | Newest report to client, p50 / p99 |
|---|---|---|
| Two threads | 0.43 core | 44 / 126 ms |
| **Two, 1 ms of slack** | 0.32 | 40 / 116 |
| One, 0.3 ms | 0.31 | 45 / 206 |

Before any of these changes they took 0.59.

## Fewer entries on a large site

Entries are now spaced in proportion to the log's bytes a second, up to 25 ms. Fernmoor is not affected. At 9,000 arrays etcd takes 20 µs a report, where it
took 64, and its three members write 3.3 of the site's 7.3 to 8.4 MB a second. That run had one thread, and also packed reports and lines, so the spacing's own gain is not known.

The log keeps about 128 MB at most, or 1 GB for a node that is behind. A snapshot every 1,000 entries leaves 6,000 in memory at most, where there were 15,000.

## What a late database broke

Two tests of stopped members failed, and each showed a weakness that the late commits had only made likelier.
A member whose database lacked even the origin counted its log one entry short. And a sound member was called damaged if its last 64 values had been sent twice
in the same order; 1,024 are now compared.
