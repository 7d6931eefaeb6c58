# Cells

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

In 0.3.0 every node applied every record, and one process each arbitrated, calibrated and backfilled. Sixteen machines held no more than eight
([scale.md](../scale.md)). Parts and crews shared out only the locating.

## The design, and what else was considered

**A cell is the whole of the old service, run as a process of its own.** It numbers its own reports, lines and epochs. All else is a layer round it:
[homes](homes.md), [borders](borders.md), [cuts](cuts.md), [the stitch](stitching-cells.md) and [history](history-across-cells.md). The ledger, the fence,
rejoining and the fault tests then carry over unchanged, and an undivided site runs none of the layers.

| Question | Chosen | Not chosen, and why. None of these was built. |
|---|---|---|
| What is the root? | The site's first log, which is also cell 0 and the home of every new name | A new, empty group. Tokens, marks and history would have to move, and a small site would run two logs. The price is that every node keeps cell 0's last map. |
| Where does a cell run? | In its own process | In the node's. One event loop was 0.3.0's ceiling. The price is 300 MB and a hop for each replica. |
| How does a margin arrive? | The reader pulls committed reports, and commits copies behind a position | The router writing to every reader. A copy could then be lost, or outlive a void original. Copies that stay in memory would make takeover, backfill and calibration special. |
| How does a new cell begin? | Each replica makes the same archive from one epoch of its parent | Committing the seed through the log, which needs a leader before there is a calibration. The seed must not depend on when it is fetched, so it has only the kinds that its epoch's noise laws know. |
| How is a lost replica rebuilt? | The new one removes the old from etcd and joins as a learner. The other two then restart in turn. | Changing members in a running process, which every part of the quorum code would have had to follow. It took 16 s from the decision until all three had the new members. |

A replica that was replaced while it was paused would, on waking, remove its replacement and add itself. So it asks the root before it touches etcd's members.

## The first rung failed, and why

The target was 6,500 arrays for each 4-core machine. All runs are uneven, from the true calibration, on machines whose tunnels take half a core. Each row is one run.

| Build | Site | Result |
|---|---|---|
| First | 32,500 on 5 | Overwhelmed. The planner had not waited for all nodes, so one had five replicas and one had one. One node led four cells. |
| The same | 16,000 on 5 | Saturated at half the load: p50 1.7 to 4.9 s, and 4.3% twins. Nothing lost, and no breach. |
| Lineups, one standby, 25 ms between entries | 32,500 on 5 | Overwhelmed. The old parts were still splitting inside each cell. |
| Parts deleted | 20,000 on 5 | Right, at p50 / p99 of about 470 / 1,833 ms |
| Calibrators on idle time, half the heartbeats, 40 ms between routed calls | the same | About 300 / 899 ms. A cell's acknowledgement fell from 109 to 65 ms. The three were not measured apart, and the calibrators spent part of this run compiling. |
| A quieter archive | 32,500 on 10 | One cell fell behind on two slow machines. Its 429s made the client ask all ten nodes at once, and every cell's queue filled. |
| The client waits out a 429; the locator is 30% faster; players send by district | 12,500 on 5; 25,000 on 10; 50,000 on 20 | With a machine lost, 96.4%, 96.4% and 75.5% within 2 s. The last had a gap of 10 s at the whole feed's client, whose cause was not found. |
| 40 to 50 ms between entries, 60 to 80 between calls, 60 between cuts | the same worlds and machines | 99.8%, 99.8% and 97.3%. Two of these froze the lost machine where the row above cut it off. |
| The lead passes only to a core that has caught up | 20,000 on 5; 25,000 on 10; 50,000 on 20; a new seed | 98.5%, 99.85% and 99.83%: [docs/sizing.md](../../docs/sizing.md) |

**The wrong guess was that cost follows reports.** The estimate was 350 to 400 µs a report for three replicas. It is 0.8 to 1.2 ms, and a site of 12,500 arrays
used nearly as much of five machines as one of 20,000. Per cent of a core on one machine, at 4,000 arrays a cell and 25 ms between entries:

| Writer's process | Its core | Standby's core | Two followers | Four etcd members | Node | Calibrator | Tunnel |
|---|---|---|---|---|---|---|---|
| 47 | 42 | 26 | 34 | 51 | 38 | 35 | 60 |

The profiles of the Python processes are flat, with nothing over 5%, and a quarter of all CPU is the kernel's. A writer's process handles about 600 messages a second.
The roofline by the report is about 50 µs, so a cell ends some twenty times above it. Longer gaps made the waits *shorter*, by taking machines out of saturation,
though they cut CPU by only about a tenth.

What should help next, none of it tried: one link and one wake-up for each pair of machines in place of each pair of processes; followers that store entries
without applying them until they are needed; beats outside the log; and a root leader that serves no gateways, since it still loses its seat under load with no fault.

## A livelock among slow cores

After a loss at 50,000 arrays, one cell changed its leader 22 times in 90 s, and 1.4% of the site's sounds were not located in the run. A deposed leader's core
begins again, which takes a busy cell seconds. It counted as able at its first sign of life, so the seat came back to it while it was still behind, and its
silence then deposed it again. It also read its orders a megabyte at a time, and so led in terms that were long over, which crashed it twice on an archive that had moved on.

Now a core is able only once it has caught up, reads all waiting orders at once, and skips a term that has ended. A busy log's leader may be silent for 6 s and not 2,
and a seat goes back after 15 s. The price is that a hung core stalls a busy cell for 6 s. One run since has not shown the livelock; it was of another seed.

## 100,000 arrays on forty machines

It never finished dividing. The root began with the true map of all 100,000, and every node's root core took half a core or more over it. Of 54 losses of the root's
seat in 90 s, 31 were for "its core does not answer", and each new leader began the planner's round again. The patience of 6 s did not apply, since the root's log was not busy.
The root should not need a working core in order to plan and to cut, and should drop the map of arrays that have left. Neither is built.

The gaps given in [cuts.md](cuts.md), [homes.md](homes.md) and [one-writer.md](one-writer.md) are those of their own measurements. The ladder lengthened them afterwards.
