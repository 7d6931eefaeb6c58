# The write path on small machines

## The problem

Fernmoor must leave three 2-core machines half idle, acknowledge in 25 ms, and put a line on the feed 50 ms after its newest report.
Release 0.2.0 did so on one large machine. On separate ones it was up to two thirds busy. Every record went to the leader's node, and
from there over TLS to etcd's leader, which sent it back to every machine twice: by Raft, and by each node's watch.

All runs here are `bench/live.py --site`, on a calibrated `fernmoor` with 200 clients and 230 to 245 requests a second. The machines were AMD EPYC
virtual machines. Their traffic went through tunnels that used their own cores, which count as busy. Times are in milliseconds.

## What changed, and what it gave

- A node reads and writes through **its own etcd member**, unless that is slow or its disk is.
- Records are **gathered where etcd leads**, since they must go there in any case.
- The **gap between entries** is 2.3 appends long, between 10 and 18 ms, where it was 10. Lines wait half of it.
- **Three `Feed` records** may be on their way at once. One that overtakes another is void, and is sent again.

Alternately, 48 s each, seeds 6401, 6402 and 6403:

| | 0.2.0 | Commit fa52e86 |
|---|---|---|
| The busiest machine | 62, 67, 62% | 48, 54, 53% |
| soundfix and etcd alone, on their busiest | 40, 38, 41% | 33, 33, 35% |
| Acknowledgement, p50 | 21, 23, 21 | 20, 23, 19 |
| p99 | 46, 48, 41 | 35, 37, 33 |
| Third report to feed, p50 | 38, 44, 40 | 34, 39, 33 |
| Newest report to feed, p99 | 106, 87, 90 | 82, 64, 55 |

**The hosts' other work matters more than any of this.** Forty minutes earlier, on the same machines and seed 1, release 0.2.0 was 41% busy
with an acknowledgement of 12.5 / 21 ms, and the new path 36% with 11.8 / 20. Its lines then took 20 ms from the third report (p50) and 34 from the newest (p99).
The [final runs](figures-of-components.md#fernmoor-on-three-2-core-machines) were slower than any here, and had no run of 0.2.0 beside them. Comparing runs from different hours, I first blamed the code.
So `bench/alternatives/in_turns.py` changes one choice every 8 s within a run, and sorts the waits by turn.

## Each choice, made the other way

Seed 4, six turns each. The last three rows are from a second run (seed 5, seven turns), and compare with each other only.

| | Cores busy: the leader's machine, etcd's leader's, the third | Ack, p50 / p99 | Third report, p50 | Newest report, p99 |
|---|---|---|---|---|
| **As chosen** | 0.84, 0.89, 0.69 | 20.2 / 36 | 34.4 | 65 |
| Through etcd's leader | 0.94, 0.90, 0.76 | 19.9 / 41 | 33.3 | 79 |
| Gathered on the leader's node | 1.03, 0.76, 0.66 | 22.6 / 37 | 37.4 | 64 |
| A gap of 10 ms | 1.04, 1.19, 0.79 | 19.5 / 42 | 37.3 | 91 |
| A gap of 6 ms | 1.04, 1.42, 0.85 | 19.7 / 71 | 36.6 | 109 |
| One `Feed` record at a time | 0.95, 0.86, 0.68 | 19.7 / 34 | 34.2 | 57 |
| Lines wait for no gap | 0.89, 0.86, 0.66 | 20.3 / 36 | 34.5 | 58 |
| 1 ms between a node's records, for 5 | 0.85, 0.94, 0.65 | 19.5 / 34 | 34.0 | 57 |
| **As chosen** | 0.88, 0.84, 0.71 | 19.6 / 32 | 34.0 | 55 |
| A gap of at most 14 ms | 0.87, 0.88, 0.67 | 19.2 / 32 | 33.6 | 55 |
| Acknowledgements before the clients' lines (not kept) | 0.93, 0.88, 0.69 | 18.9 / 31 | 34.1 | 57 |

The gap is most of the gain. A shorter one buys no time, because entries then wait for each other in etcd. The overlap of `Feed` records
shows nothing at this size: the second run had 65 ms without it, the reverse of the first. Differences under 10 ms in the last column are noise.

## A hand-written HTTP/2 client, and its removal

The own member was first called over a Unix socket by 250 lines of our own HTTP/2, to spare grpcio's threads. Commit 05108af has that
client, and in `bench/alternatives/local_calls.py` the libraries that could replace it. In turns, seed 4, six each:

| Route | Cores busy on the three machines | Ack, p50 / p99 | Third report, p50 | Newest report, p99 |
|---|---|---|---|---|
| Our own HTTP/2, on the socket | 0.92, 0.77, 0.73 | 16.8 / 27 | 29.7 | 47 |
| `grpclib`, on the socket | 0.90, 0.82, 0.73 | 18.2 / 35 | 32.0 | 116 |
| `h2`, on the socket, with a gRPC framing of ours | 0.92, 0.83, 0.73 | 18.3 / 30 | 32.0 | 48 |
| grpcio, on the socket | 0.95, 0.80, 0.68 | 18.5 / 30 | 32.1 | 49 |
| etcd's JSON gateway and aiohttp, on the socket | 0.93, 0.77, 0.71 | 18.9 / 32 | 32.4 | 54 |
| **grpcio over TLS, as to any member** | 0.94, 0.81, 0.72 | 19.4 / 31 | 33.5 | 51 |

Our own client was the fastest, by 2.6 ms an acknowledgement and at most two points of a machine. It still lost: it was a protocol to maintain, and could
not say why a call had failed. Among the libraries the socket is worth one millisecond. It needed a private folder, a sweep of old ones
and a way to run without one, and it had a leak: a node went on calling the folder's name after removing it, when another user could have taken it.
So the socket went too.

## A write that vanishes

While etcd's leader hands over, it drops the writes that followers forward, and tells nobody. A handover that succeeds brings a new term, and
the writes are sent again. The fault check found one that failed, to a member that was still behind after a cut. Writes now come through followers, their
timer was 0.8 s, and the feed stalled for 1.0 s. The lead is now offered only after an empty write through that member, and the timer is three times the
slowest recent write, from 0.1 to 0.8 s. In 18 further faults at etcd's leader the longest stall was 0.64 s.

## A node that would not stop

Between two runs, one node outlived its SIGTERM and held its ports. It had lost a seat in that instant, and a task group that is
failing drops a cancellation, so the seat's keeper competed on for ever. Each term now has a task of its own (commit 91c3b49).

## What is left of the slowest 1%

Seed 3, 300 s from a cold start, on even and on uneven traffic. Of the slowest 1% of first locations, 62% and 66% waited longer for a further
report than for the service. Lines written over 0.2 s after their newest report were 0.4% and 0.5%, most of them in the first minute with a map.
Without those, the newest report's p99 is 58 and 62 ms, on a median of 36 and 33. So the service's part is no rare pause. It is one gap and two
commits of about 10 ms each, and none of the trials above shortened it. Nor did two threads for etcd in place of one: in three pairs of runs the median
acknowledgement was 19.2 to 19.8 ms against 18.7 to 20.4. With 3 clients for 200 it was 18 ms against 21, so the fan-out is a small part too.

## History in a process of its own

A search on a thread holds Python's lock, and the event loop waits for it at every turn ([the-wait.md](the-wait.md#history-queries-and-backlogs)).
A process costs memory and takes a second to start, which a quiet site should not pay. So searches move to one once they have used 0.25 s
of CPU, and back to the thread if it dies. A large body of reports is now parsed 500 lines at a time, for the same reason.

`GOMAXPROCS=1 python -m bench.service --clients 200 --gather-ms 5 --disturb history`, or `backlog`: one client asks the leader's node
without rest. One shared 32-core machine, with a load average of 12 to 18. Each cell has two seeds.

| | Ack, p99 | Commit and delivery, p99 | Newest report, p99 | Answers |
|---|---|---|---|---|
| History for 30 s, on a thread (`--variant threaded`) | 27, 34 | 19, 25 | 40, 54 | 613, 445 |
| In the process | 25, 35 | 18, 21 | 41, 79 | 665, 574 |
| History for 22 s, release 0.2.0 | 38, 36 | 28, 28 | 59, 58 | 297, 337 |
| Commit 8022248 | 30, 28 | 23, 22 | 48, 46 | 449, 463 |
| Backlogs for 22 s, release 0.2.0 | 33, 32 | 24, 26 | 48, 58 | 47, 39 |
| Commit 8022248 | 31, 29 | 20, 21 | 46, 47 | 55, 52 |

The process is not the cure that I expected. It takes the node from 1.07 cores to 0.70 and 1.4 to 2.6 ms off the mean delivery, but the tails
differ by less than their noise. Reading and sending the answers still costs the node a third of a core.
