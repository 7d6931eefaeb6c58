# Takeover: a hot standby, and a claim that a late heartbeat voids

## The problem

The feed may stall for one second when the leader's machine is killed, paused or cut off. If that machine also led
etcd, its election takes 0.3-0.5 s of that. etcd's leases take 1.1-2 s to lapse, so they cannot be the detector.
A short timeout of our own must not make a busy machine lose its seat again and again.

## Detecting

This was the first version; [the stall, part by part](#the-stall-part-by-part) has what replaced its timing.

The leader's beats go through the log itself, ten a second, and a standby claims after 0.35 s of silence plus three
round trips. The wait runs during etcd's election and not after it: the claim is sent while the log is still down,
and lands when it is back.

That makes a false claim likely whenever etcd elects, since a healthy leader is silent then too. So a claim names
the count of the leader's records that the claimant had seen, and is void if any has landed since. The same rule
stops a standby that was itself paused from seizing the seat as it wakes. A false claim that wins the race costs a
takeover, never a wrong line.

In some twenty fault-free runs of 20-40 s, most with each node confined to two cores that it shared with other work
(load average 13 to 38 on 32 cores), the seat never moved.

## Options

`python -m bench.service --fault kill --variant V --seed 2`: three nodes, and the leader's whole process group killed
at peak. The stall is the longest gap between lines from any node, so it leaves out a client's own moving.

| Standby | Stalls, 800 arrays | Stalls, 5,000 arrays | A standby's cost, 800 / 5,000 |
|---|---|---|---|
| None: the core starts on winning (`cold`) | 1.67-2.24 s | | nothing |
| Compiled, but reads only on winning (`warm`) | 0.54-0.64 s | 1.20-1.33 s | 211 MB |
| **Hot: it locates all along** | **0.43-0.52 s** | **0.62-0.75 s** | 0.09 / 0.20 of a core, and 225 / 320 MB |

The variant `cold` was last in commit 46e0feda. There were five kills at 800 arrays and three at 5,000. With the leader paused in place of killed, six hot takeovers
stalled 0.41-0.48 s. A killed node was ready again 3.1-4.4 s after it was restarted.

The guess was that only a hot standby could meet the second. At Fernmoor's size a warm one does too, because
reading ten seconds of reports again takes about 0.1 s. It fails at 5,000 arrays, and hot costs a tenth of a core,
so hot stays, at every size. Since then only a majority of the nodes stay hot: see [standbys.md](standbys.md).

## A large site

A new leader read the last half minute of events back from the archive, at 18 µs each, and reconciled its tracks
with them. That part grew with the site: about 0.2 s for each 5,000 arrays. At the park's 20,000 the stall would
be about 1.3 s by that slope; a standby now follows the feed as well, and does not need it
([parts.md](parts.md#pauses)).

## The stall, part by part

On separate 2-core machines the worst client's stall was 1.12 to 1.43 s, and the median client's mostly half that. The worst ones
were often in faults that missed the leader, so the takeover was not the largest part.

| Part | Was | Change |
|---|---|---|
| A cut-off node kept its streams alive | 0.75-0.8 s, since it could not tell a cut from an election | Members that are electing still answer a question about their status. If no majority does, the node gives up after 0.4 s. |
| The election, then the takeover | They added up when one machine led both: 6 of the 25 single stoppages with three replicas | etcd's lead moves off the seats' nodes (`quorum/placing.py`). |
| A claim that raced a healthy leader after an election | A needless takeover | The claimant first writes through the log, and then gives the holder 75 ms. That allowed 0.2 s of patience in place of 0.35. |
| A follower's failure | 0.06-0.10 s in the log, for nodes that used that member | Every node talks to etcd's leader: 0.01 s. Its CPU rose from 33% to 40% of a core, and the others' fell (`--variant home`). |
| A client leaving a paused node | 0.6 s | None. It is the client's own limit, and now the floor. |
| 70 clients arriving at one node | 0.20-0.35 s | See below. |

`bench.promises.local --apart` with three replicas, 200 clients and the same ten faults, on one shared machine. Worst client's stall:

| Faults | Commit 4a556ab, seed 3 | The first four changes, seed 3 | All, seed 103 |
|---|---|---|---|
| Six partitions | 0.76-0.92 s | 0.30-0.67 s | 0.26-0.57 s |
| Two kills | 0.30-0.42 s | 0.29-0.38 s | 0.27-0.42 s |
| Two pauses | 0.63-0.64 s | 0.67-0.77 s | 0.65-0.67 s |

Ending streams on any silence of the log would be simpler. It was not built, because in an election it sends every client round
the ring, and a third of them to the paused node. The quick test has a price: in 2 of about 160 failures of etcd's leader at 500
appends a second, nodes that were not cut off refused for a moment, and the stall was 0.8 s. The members answered the
question in all the 96 rounds that were traced, so the cause was not found.

**The crowd.** libuv [accepts one connection in each turn of the loop](https://github.com/libuv/libuv/pull/3696), so 70 clients took 70
turns, and then came through the read barrier in three or four waves. The port now has 32 handles, and a client that resumes from a
cursor that the node has reached needs no barrier. The count of turns is tested. The gain in time could not be told from the machine's
noise: 72 against 66 ms with room to spare, and 235, 144 against 138, 217 ms on one core (`--disturb resume --variant accept-1`,
with the barrier still in).

**A slow disk.** Each replica times a small sync twice a second, and etcd's leader hands over if its own takes over 10 ms and three
times the best. Replicas that share a disk are slow together, so nothing moves. With 40 ms added to one node's syncs
(`--slow-disk-ms 40`), acknowledgements took 143 / 558 ms (p50 / p99) with the lead held there (`--variant stay`), and 13 / 22 ms with it elsewhere.

**A fault that this work caused.** Making a restarted node wait through an election before it looks for a majority had a side
effect. A node whose etcd alone had been killed now replaced its member, where it had resumed by luck, and the site was a voter short
for a moment. A test that kills a second node then failed 6 times in 12. Such a member now always resumes from its disk: 24 of 24.

## Two live locators

`bench/alternatives/two_leaders.py`: two nodes both write lines, and the ledger takes whichever come first. The loser has numbered
events that do not exist, so it reads the feed's end again. Seed 102, `--gather-ms 5`.

| | Stalls in three kills | Newest report to client with no fault, p50 / p99 | The two cores' CPU |
|---|---|---|---|
| **A hot standby** | 0.35, 0.37, 0.39 s | 19 / 29 ms (seed 2) | 0.13 and 0.09 |
| Two live | 0.08, 0.34, 0.11 s | 25 / 67 ms | 0.37 and 0.46 |

Two live locators do cut the feed's stall, unless etcd's leader dies with one of them, which is the likely cause of the 0.34 s. But a
client of a paused node waits 0.6 s either way, so the worst stall does not move, and the price is paid all the time: the two
cores started afresh some 600 times in a run of 25 s. The standby stays.

## Starting

The first node to be ready used to take both seats, and keep them, which left a two-core machine locating and
calibrating at once. A leader now gives the calibrator's seat to a node that becomes able within 20 s. Later than
that the calibrator has work to lose, and stays.

A node's core starts loading while the node is still rejoining etcd, and not after it.
