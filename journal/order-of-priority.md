# Live sounds first, on full machines

**Problem.** On three nodes of one core, the loss of the leader stalled the feed for 12 s and left it late for 50 s. At 65,000 arrays on six nodes of four cores,
41 to 69% of sounds were on time with no fault at all. In both, the site's own responses added load just when it had none to spare.

The order is: acknowledge, locate live sounds, keep standbys, calibrate, take backlogs, backfill. Local figures are single runs on a machine that others kept at a load of 20 to 30.

## What added load, and what was done

| Cause | Change |
|---|---|
| Each node reckoned 0.6 of a core for etcd and the kernel, where etcd used 0.1. So the only standby was shed beside a half idle machine. | etcd is measured. A node with no other part always stands by. `status` names a part with no standby. |
| A new spare core took 3.3 s of CPU time to load, at the priority of the core that was catching up. | It loads on a thread at niceness 10. |
| A backfill lowered itself only after it had loaded, and then outranked districts five to one. | Its parent lowers it at once, and a part's takes the idle policy as districts do. |
| All new standbys read their past at once, just after a loss. | A node begins them one at a time, after its holders have caught up. |
| A new part read 6 to 10 s of the past at full cost, though it reads ahead for 6 s anyway. It then skipped, and marked ground that it did not yet own. | It reads nothing again. Regions `degraded` while well fell from 11% to none, in runs that differed in more. |
| A sole part never skipped ahead. | It does if over 1,000 reports wait. |

An unprivileged process cannot raise its priority again, which seemed to rule out loading at a low one. But Linux keeps a niceness for each thread.

**A wrong first try.** A sole part at first skipped by its lag alone. A resting site gives its standbys their reports every 9 s, so they skipped heartbeats, stopped being ready, and woke the site.

## How many parts

The province began with five parts, by its number of arrays. Each needed over a whole core at the peak, and it grew to 9, 10, 11 and 12 over two minutes, with late sounds at every split.

| Option | Result |
|---|---|
| Split as the load shows | As above. A core that cannot keep up also understates its load. |
| **Cut for the peak beforehand, if there are two cores for each part** | Four modelled provinces got 11 parts at 8,500 arrays a part, and 11 to 13 at 7,500. At 9,000 they got 8, some with 13,000 reports a second. It costs a quiet site about 1.5 GB for each further part, so a single machine does not. |

Several parts split at 0.7 of a core, so that a new holder can catch up. Where the machines are hardly ever idle that is 0.85, since a split only adds margins and a standby.

## Priorities are not enough

At the province, each node's cores ran for 1.5 s a second and waited for 1.1 to 2.7, while districts under the idle policy ran for 1.1. Linux seeks no free processor for a waking task once nearly all are busy,
whatever with. So two cores share one processor, and a district has the next to itself.

| Option | Why, or why not |
|---|---|
| Stop the background processes with a signal | They would look stalled to their watchers, and could hold the archive's locks for long. Not built. |
| Begin no new round or job while cores wait | A solve runs for seconds once begun. Not built. |
| Pin each holder to a processor | Four cores may have two holders, two standbys, the node and etcd. Not built. |
| **Confine the background to fewer processors while cores wait, and pause it on the last** | It reacts within a second or two, costs nothing while cores are light, and needs no privilege. |

## A loss that fed on itself

With those changes the province, at 59,000 reports a second, had 89 to 99% of sounds on time until the leader's machine was lost, and 17% afterwards. The leader's seat moved three times in 12 s.

The first guess was that new standbys and districts had starved the holders. They did add to it, but each new leader's *node* had gone from about 0.7 of a core to 1.0, two seconds into its term. That is when the planner makes its first survey.
A node with no historian process ran that on a thread, which shares Python's lock with an event loop that was already three quarters busy. The node fell silent, a core that was not ready took over, and the same followed there.
This is inferred from the logs and the CPU times, since no profile covered those seconds. Each demoted core then collected its garbage, and was silent for up to 3 s.

| Change | Why |
|---|---|
| A large site is surveyed only in the historian, and not in a term's first 20 s | The cause. |
| After a loss on machines that are over 60% full, the others get 3 s more patience for 30 s | A core that is not ready takes seconds to take over, so a slow holder is the better one. A second real loss in that time stalls 3 s longer. |
| New standbys wait until their node's cores have been on time for 3 s, and catch up on a thread at niceness 10 | They had each taken a whole processor for seconds. |
| A part's garbage is collected 90 s after its term | |
| Districts and the historian are lowered before they load their code | Each took 3 s at the node's own priority. |
| Other standbys count for 0.7 in the choice of a standby's node | One node had ended with three of nine parts. At 0.4, a node was given five standbys. |

They were made together, so what each gains is not known. 18,000 arrays on three nodes then kept 99.8% or more on time in every half minute, through the leader's loss, on a machine at a load of 55.
The case of three one-core nodes stalled for 0.6 s and had no late spell, before these last changes and with a faster locator.

### On six real machines

There the loss no longer fed on itself, but seats moved 15 times in the 90 s before it. The first cut had waited 20 s for nodes that needed longer, so three nodes got all nine parts, and each loaded up to nine processes at once.
Most of the moves then undid that. The cut now waits for up to 60 s while there is little traffic, a large site's nodes load a spare core beforehand, and processes that a part waits for load first.
On full machines work is moved only every 90 s, and a seat that has been handed over is not claimed for 2 s. These were not run again at that size.

## After an outage

`python -m bench.park local DIR --scenario province --arrays 18000 --nodes 3 --cores 0 --via forwarders --lose-at 45 --outage stall`, from the true calibration, with 13,400 reports a second:

| For 20 s, every node was | The last district was on time, after the nodes were ready |
|---|---|
| Stalled | At once |
| Killed | After 6.7 s |

## A resting site's slow takeover

`tests/cluster/test_resting_site.py` had once missed its 2 s. Five runs of its faults each counted up to two *needless* takeovers, since a paused node comes back within 6 s. A third adds half as much again as the longest silence to every
node's patience. In virtual time, three brief pauses at rest made the next takeover last 3.1 s. That damping is meant for overloaded sites, so takeovers within 5 s of a rest no longer count.
The failed run's logs were not kept, so this is its likely cause and not a proved one.

## A part's backfill on another machine: not built

A job is a pickled function of its own node's archive, so another node would have to run code that a peer sends it, of the same release. The gain is small. Each part has one backfill process, which can use one processor.
The placing gives every node about two parts and an equal strain, so debts that are spread can already use all the spare time. Only one part's debts, on a node that is much fuller than the rest, would be paid sooner.
