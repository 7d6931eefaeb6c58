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
