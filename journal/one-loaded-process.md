# One loaded process

## The problem

Every core, backfill, calibrator and helper was a new interpreter. Each took 2 to 3 CPU seconds to load, and held 170 MB of code that no other could share. A node of a
[quiet reserve](a-quiet-reserve.md) has about 32 of them, and needed 21 GB. A node's first core began only after the node's own imports, so a start loaded the code twice in a row.
On twelve machines, 14% of the districts' first minute went to loading kernels. The floor is one load for each node.

All figures here are from a 32-core machine whose load was between 13 and 80, so wall times are long and uneven. Bytecode was cached, as after an install.

## The design

| Option | Verdict |
|---|---|
| `multiprocessing`'s own fork server | Not built. A child cannot ask it for children, a paused child outlives its node, and all look alike in `ps`. |
| Fork twice, and let the node adopt each child as a subreaper | Not built. A lost server would cost nothing. But the node would have to reap every orphan, and each core would need a server for its backfill. |
| Fork the server from the node, after their common imports | Not built. It would save about 100 MB and 1.3 CPU seconds a node, by the imports' cost, and no wall time. A restart needs a fresh interpreter anyway, so there would be two ways to start one. |
| **A fresh interpreter, started before the node's imports, that is the parent of all** | Shipped. It inherits no thread, socket or database. A command or test that has no node starts the same server with nothing loaded. If it is killed, its node's children all restart. |

A child begins 17 ms after it is asked for, and an idle core has 13 MB of its own.

| One node on two cores, with 60 arrays | Before | After |
|---|---|---|
| `up` until ready, six runs each, in turn | 6.6 to 7.8 s | 4.1 to 5.8 s |
| CPU time until then | 5.0 to 6.2 s | 4.7 to 6.0 s |
| Proportional memory after 20 s of sounds, two runs each | 454 and 455 MB | 442 and 445 MB |

**Loading every kernel for every site was wrong.** The calibrator's and the store's take 0.9 CPU seconds and 52 MB, and that site then had 540 MB, against 488 before in the same
trial. They are now loaded for the first process of districts, one function at a time, with other children started in between.

**What the tests caught.** Python 3.11 keeps the server's id as the native id of a child's main thread, so a core lowered the server's priority in place of its own.
A backfill ran its core's module again, with a warning in the log, which only a real run showed.

## A quiet site's memory

One node of 65,000 arrays on four cores, with a heartbeat every 200 s and then a sound each second. Each column is one run. The second also has the locator's smaller rings, and
districts that keep only their own ties.

| MB, proportional | Before | After |
|---|---|---|
| In silence | 8,033 | 5,234 |
| Of that: cores; backfills; districts; the node and its helpers | 2,475; 934; 3,306; 967 | 1,242; 581; 2,569; 630 |
| After two minutes of sounds | 9,942 | 6,615 |
| First gunshots within 2 s; the slowest | 37 of 37; 1.54 s | 37 of 37; 1.63 s |
| Other bangs with a line; their median wait | 48 of 49; 5.6 s | 47 of 49; 5.6 s |

| Change | Gain by itself |
|---|---|
| Forking | About 150 MB for each process after the first. |
| A core keeps only its own arrays' ties | Keeping them all took 75 MB in each core that had met a burst, with 247,000 ties. |
| A process that uses under a tenth of a core gives freed memory back | 15 to 30% of a core or a process of districts, at 24,000 arrays. The cores above were mostly too busy with new epochs. |
| A backfill ends after 30 idle seconds | 80 to 200 MB each. Sharing one process would have made parts wait for each other. |
| No huge pages for NumPy's large tables | None at 24,000 arrays: 633 MB of cores, against 602. That was a wrong guess. |
| Larger parts, or no standbys | Not tried. Quiet standbys are still hot. |

A site of 6,000 arrays that went from silence to 40 sounds a second located 605 of 692 gunshots in its first 50 s, against 609 before, in 1.4 GB against 2.1. Neither located more than a
tenth of the other sounds in that time.

**The reserve misses its 14 GB.** One run on an idle machine of 16 cores, at commit 99430df1, took 12.3 to 14.2 GB a node in silence and 14.8 to 16.7 with sounds, where 0.8.0 took 21 to 22 in
silence. Districts had 6 GB of that, cores 5 and backfills 2 to 3, and no process passed 1.3 GB. It had not settled: all arrays had places only after 540 s, and the nodes used three cores each. So
no backfill was idle, and no core was quiet enough to give memory back. Of 46 gunshots, 38 came within 2 s. Scaling the table above had promised 10 and 13 GB.

Two earlier runs were spoiled by a full machine. In one, all 51 districts fled to one node, which took 15.9 GB, and the placing did not move them back in five minutes.

**What stands in the way of 8 GB.** A district takes about 10 kB an array, of which a third is tables for namesakes and aliases. A core holds 60 to 90 MB of the districts' versions, to make
the next epoch from.

**First gunshots were never late.** The benchmark had counted every sound as a shot, and now scores by kind. A gunshot's line waits 1.2 s for more reports. At 24,000 arrays, 2 of 12 came after
2.06 to 2.09 s, in both of two runs, so the margin is thin.

**A first cut can come 25 to 35 s late.** The planner waits for two looks at a roster that has stopped growing. A quiet node begins to rest at that very moment, and the planner then looks only every 30 s.

## The start after a power cut

**The province is no quicker than before.** On six machines, at commit 8eade0c6, it was ready after 17 to 19 s, against 12 to 18 in 0.8.0. One node had loaded its code after 4 s and 3 CPU seconds.
It then took 5 more before it started etcd, over half of them in the kernel, while the host took much of the machine. That is when it reads its archive and etcd's disk, but it was not profiled.
The reader copies every value of etcd's database and of its last two segments several times, so that is the first thing to try.

The table is of one run of 12,000 arrays at their peak, on three nodes of four cores.

| Phase | Seconds | Grows with the site |
|---|---|---|
| Loading the node's code, beside the server's | 2.3 | No |
| Checking the archive and etcd's disk | 0.7 | Yes, up to the log's limits |
| Asking a member that has no majority yet, and comparing disks | 1.3 | No |
| The election | 0.4 | Little |
| Building the ledger | 0.6 | Yes |
| Listening for the others' clocks | 0.8 | No |
| The core's first step | 0.3 | With its part |
| **Ready** | **6.4** | |

Reading etcd's disk parsed the last 10,000 records five times. Once takes 0.29 CPU seconds, for 0.78. The node's own kernels now load during the election, and its code is frozen before the
first collection, which takes 0.04 s for 0.22. The wait for a member with no majority could be skipped by asking its node first. That was left, since it changes when a replica may trust its disk.

**Sounds were on time again only 33 s after the start.** Gateways that send again in order put live reports behind the whole outage. The site's one part took 18,000 reports a second, of which
10,000 were new, and the intake swung between 3,600 and 46,000. So each second of outage costs over a second, and a quicker start cannot mend that.
