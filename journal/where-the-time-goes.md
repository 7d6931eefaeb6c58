# Where a province's time goes

## The question

A province of 65,000 arrays must be held by six nodes of four cores, through the loss of one. It needs 32 cores that do nothing else.
Before anything is made faster: which stage has the time, are its cores busy or waiting, and which ground is last?

[Twelve machines, and then twenty](twelve-machines.md) has the tables of release 0.9.0.

## Method

Each run is this command on one virtual machine with 32 AMD EPYC cores. The nodes start from the true calibration, and the leader's processes are
frozen for good after 65 s. The command prints every figure below. Seed 7101 sends 59,000 reports a second, a fifth more than the rated peak.

```sh
python -m bench.park local run --scenario province --nodes 6 --cores 4 --duration 120 --lose-at 65 --seed 7101 --via gateways --cache run.cache --players 4 --clients 500 --lead 45
```

The use of each node's cores is from `/proc/stat`, and the wait for a core from each thread's `schedstat`. The job is a stream, so its phases are the start and
the loss. A district of 2,000 arrays has finished a phase once nine in ten of its sounds come within 2 s, and keep doing so.

## The limit

| Work | Floor, µs a report | How it is counted |
|---|---|---|
| Locating | 27 | The fits that a sound needs take 20 to 25 µs a report, and margins add 11%. Lines and chores add 2. |
| Standbys | 20 | Each admits the same reports, and fits nothing. |
| Nodes | 9 | A request of four reports takes 8 µs to send and receive. A report takes 1 µs to parse, and 0.9 µs on each of six nodes. |
| etcd | 10 | As measured. |
| Calibration | 7 | 5 µs for each report read, with margins of 40%. |
| Backfill | 4 | One look at the reports that are left over. |
| **All** | **77** | That is 4.5 of the 24 cores at this load. |

The floors of sending and parsing are measured, and the others are estimates. The least wait is two commits of about 5 ms for the typical sound. For the
slowest 1% it is about 260 ms, because three reports are not always enough evidence, and the locator waits for a fourth.

## Before any speed work

This is commit 14d03490. Its players and clients could still run on the nodes' cores, and took about a tenth of them.

| | The limit | Measured |
|---|---|---|
| Sounds within 2 s of their third report, by half minute | 99.9% | 37%, 20%, 17% and 28% |
| Third report to feed: typical; slowest 1% | 10 ms; 260 ms | 14 s; never, since 42% were not located |
| CPU a report | 77 µs | 336 µs, with much of the work left undone |
| On time after the start, by district: half; 90%; the last | 0 s | never |
| On time after the loss: half; 90%; the last | under 1 s | never |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 6.5 s; 13 s; 18 s |
| The nodes' cores before the loss: computing; in the kernel, mostly sending; on disk; stolen; idle | | 81%; 12%; 0%; 6%; 1% |
| Cores used by holders and standbys; districts; nodes; backfill; etcd | 2.8; 0.4; 0.5; 0.2; 0.6 | 8.1; 5.9; 4.1; 2.1; 0.6 |
| Cores' worth of waiting for a core, on each node: holders and standbys; the node | 0 | 0.5 to 1.5; 0.6 |
| Mean ms in each stage: batching; acknowledging; locating; committing lines; delivery | 0; 5; 1; 5; 1 | 35; 104; 155; 80; 158 |

**The machines were busy, so each needs less to do.** No node stood out, and no disk was waited for. The last districts were not the busiest ones. They
were those whose part needed more than one core. The site met its peak with five parts, where it needed ten, and each later split silenced cores for 2 to 10 s.

**Priorities did not protect live sounds.** Districts run under the idle policy, and still got 1.3 cores of each node while holders waited for as long.
The first guess was that the players stole those cores. With them kept away (a3d7d02a), holders still waited 0.5 to 1.4 cores' worth. The likely cause is that Linux
moves waiting work at once only to a core that is truly idle.

One further run is void, because the host took 41 to 51% of every core. The nodes then refused 31% of the reports, with the answer that asks for them again.

## A question for separate machines

At 099057c2 the typical wait was still 520 ms, with a sixth of the nodes' cores idle. But the players used 80% of a core each, on eight cores that they
shared with the clients, and all 32 cores are threads of 16. Is the wait the service's, or that machine's? Six machines of four cores, with the players and
2,000 clients on three others, can tell.

The six had 4 AMD EPYC cores each, and differed in speed by a factor of two. Their hosts took up to 19% of their time, and their traffic went through
tunnels. Eight players had two machines of 6 cores, and the clients one of 8. [Sizing](../docs/sizing.md#method) has the commands.

## After each large change

Every column is one run, and none lost or doubled a report or broke a rule of order. The machines differ between columns, so the microseconds are rough.

| | Warm standbys, lazy copies | And the faster locator, resting districts, a cut for the peak | And less work after a loss | And an earlier cut, common epochs |
|---|---|---|---|---|
| Commit; machines; reports a second | 2cbfc0d7; one; 59,000 | 099057c2; one; 59,000 | 2b1fa029; six; 59,000 | a7a08002; six; 49,000 |
| The loss, at | 66 s | 82 s | 90 s | 90 s |
| Within 2 s, by half minute, % | 32, 69, 55, 66 | 89, 99, 94, 17 | 25, 89, 84, 91, 86 | 94, 34, 67, 69, 59 |
| Located by the end, % | 77 | 95 | 94 | 97 |
| Typical wait in the best half minute; the limit is 10 ms | 1,040 ms | 500 ms | 700 ms | 800 ms |
| CPU a report; the limit is 77 µs | 339 µs | 302 µs | 260 µs | 291 µs |
| Of that: cores; nodes; districts; backfill; etcd | 124; 66; 87; 48; 9 | 133; 92; 43; 16; 16 | 117; 75; 40; 16; 12 | 123; 82; 51; 19; 14 |
| Before the loss: computing; in the kernel; on disk; stolen; idle, % | 83; 12; 0; 4; 2 | 69; 11; 1; 2; 18 | 63; 18; 0; 8; 11 | 56; 16; 0; 9; 20 |
| Mean ms: acknowledging; locating; committing; delivery | 108; 98; 90; 159 | 97; 37; 67; 125 | 138; 60; 98; 286 | 180; 59; 146; 411 |
| Longest stall at the loss, by district: half; 90%; the last | 1.1; 2.2; 8.2 s | 1.2; 4.3; 7.2 s | 1.6; 2.9; 4.1 s | 0.7; 2.1; 7.8 s |
| On time after the loss: half; 90%; the last | never | never | 49 s; never | 48 s; 60 s; never |

The second and later runs began their traffic 70 s or so after the nodes, and not 45 s. With 45 s, the site was not yet cut when its traffic came.

**The bottleneck has moved from the CPU to the slowest machine.** In the last run the nodes used 15 of 24 cores, and the fastest machine was 39% idle. But the
two slowest lost 15 to 18% of their time to their hosts, and their nodes' loops ran for 0.73 of a core and waited for 0.4 to 0.6. Every node applies the whole log,
so such a node falls seconds behind. Its gateways and clients stay with it, because it still answers. The site even handed etcd's lead to it.
In the worst half minute, a typical line took 0.6 s to be published, and 2.1 s more to reach the client.

A locator is only 37% of a core's time. In a profile of the second run, epochs took 17%, writing lines 14%, chores 10%, and following other parts' lines 9%.
A later profile [gave other shares](what-a-core-pays.md).

## On steady cores

The machines above were all crowded by their hosts' other tenants. On one that was given the highest weight, commit 4f1cc03d held 68,000 reports a second through the
loss, three times of three. So the design holds the province, and its slack does not cover a slow machine.

| The median run | The limit | 0.7.0 | 4f1cc03d |
|---|---|---|---|
| Typical wait; slowest 1%, before the loss | 10; 260 ms | 1,100 ms; never | 240 to 280; 720 to 880 ms |
| On time after the start, and after the loss: half; 90%; the last | 0 s | never | 0; 0; 0 s |
| Longest stall at the loss: half; 90%; the last | 0.3 s | 2.1; 4.4; 9.8 s | 0.9; 1.0; 1.0 s |
| CPU a report | 77 µs | 301 µs | 238 µs |
| Of that: cores; nodes; districts; backfill; etcd | 47; 9; 7; 4; 10 | 125; 61; 69; 38; 7 | 117; 60; 37; 15; 8 |

Cores and nodes cost nearly what they did, although each was 0.7 of its old cost when measured by itself. Part of the reason is that 0.7.0 skipped an eighth of the sounds,
and that its late nodes got fewer and larger requests. [What a node pays](what-a-node-pays.md) traces more of it.

## The cold start

These had eight ties, 49,000 reports a second and the same six machines. The limit is about 200 s: the quiet ground needs 150 s to say enough, and the 33 districts
then need 4.5 ms for each of 2,800 arrays, which is 420 CPU seconds on about ten spare cores.

| | 2b1fa029 | a7a08002 |
|---|---|---|
| The first district's map | 250 s | 230 s |
| Arrays calibrated at 400 s | 23% | 58% |
| Half of the arrays; 90% | never, by 480 s | 370 s; never, with 67% at 540 s |
| Cores that each node's districts got while mapping | 0.6 to 1.2 | 0.9 to 1.8 |
| Misses; twins, and those that stayed; arrays wrongly `calibrated` | 0.05%; 0.62%, 0.46%; 0 | 0.06%; 0.68%, 0.48%; 0 |

The machines are 55% idle for the first 150 s. In the first run they were still 25% idle afterwards, because districts were confined to one processor whenever cores
waited a quarter as long as they ran, though those cores were mostly asleep. The second counts only the waits of cores that are busy.
Once half of the ground is mapped, its locating leaves the other districts a tenth of a core each. The host then took 34% of one machine, which lost its seats
and its districts' work.

## What stands in the way

1. A slow machine's node must do less, and nobody may wait for it. Clients and gateways should leave a node that lags, and the fastest replica should lead etcd.
2. A commit takes 67 to 146 ms where the disk takes 1.2 ms. Nodes and etcd wait for a processor for half as long as they run, or longer, even with a fifth of the cores idle.
3. Cores cost 120 µs against a floor of 47, and nodes 80 against 9. Districts cost 40 to 50 µs live, though one that rests by itself costs 15 µs for each report that it reads.
4. In a cold start, mapping and locating compete. A district should finish its first map before the past is swept or standbys are kept.

Three faults showed only in these runs. A mapped site that was cut into exactly two lost one half's map. A node that is no replica evicted its newest segments, since it
took a file system's reserved room for used. And a new leader planned the parts on its node's thread, fell silent, and so handed the seat on, three times in a row.

## Further questions for separate machines

One machine cannot show a slow peer, a real network, or anything past a province, so these go to separate machines.

1. Each process costs more in a live province than when it is measured by itself. Where does the difference go? Six machines, with every process profiled, can tell.
2. Does a province with fixes for most arrays locate within 30 s? It has never been started from them.
3. After each change for slow machines, do six of them hold the province through the loss of one, and map it within 420 s?
4. Once six hold a province: does twice the site run on twice the machines, and what gives first? Twelve machines with 130,000 arrays can tell.

### Six machines, from the true calibration

Each column is one run of seed 7203, with 51,000 reports a second, 2,000 clients and the leader lost at 90 s. Each had other machines, and every process was profiled for 30 s.

| | The limit | Before | Work leaves a node that lags; a front process | Those moves are limited; cheap new streams |
|---|---|---|---|---|
| Commit | | 02bb380f | e482b56c | 8a828988 |
| The most that a host stole from a node | | 34% | 15% | 23% |
| Within 2 s, by half minute, % | 99.9 | 99.8, 99.0, 99.7, 93.5, 99.9 | 88, 45, 28, 0, 0 | 99.8, 99.8, 99.9, 99.6, 99.8 |
| Typical wait; slowest 1%, in the half minute before the loss | 10; 260 ms | 386; 1,047 ms | never | 293; 711 ms |
| Longest stall at the loss, by district: half; 90%; the last | 0.3 s | 1.2; 1.4; 1.5 s | never ended | 0.7; 0.8; 1.3 s |
| On time after the loss: half; 90%; the last | under 1 s | 0; 13; 15 s | never | 0; 11; 12 s |
| CPU a report | 77 µs | 276 µs | 295 µs | 264 µs |
| Of that: cores; nodes; districts; backfill; etcd | 47; 9; 7; 4; 10 | 124; 76; 50; 13; 12 | 88; 92; 77; 25; 11 | 116; 80; 34; 20; 12 |
| Before the loss: computing; in the kernel; on disk; stolen; idle, % | | 56; 20; 0; 9; 16 | 59; 18; 0; 7; 16 | 53; 18; 0; 8; 21 |
| Mean ms: acknowledging; locating; committing; delivery | 5; 1; 5; 1 | 89; 34; 65; 168 | 177; 44; 139; 303 | 71; 28; 54; 96 |

The first run was already far better than those of a7a08002, so luck with the machines is a large part of any single run. Up to 0.25 s of the shorter stall is
the benchmark's own, whose witness now changes nodes as the client does.

**The second run collapsed before any loss, from our own remedy.** Clients left a node that lagged, their new streams made the next node lag, and so on. The nodes
refused a third of the reports for minutes, and the players sent them again. [Slow machines](slow-machines.md) has the cause and the mend. No node lagged in the third run, so
it shows that the site is stable again, and not that the moves help.

**The cost has hardly moved.** A node's loop now runs 0.45 to 0.6 of a core, where it ran 0.6 to 0.73, but the work went to its front and its archivist. A fifth of every machine is in the kernel.
The last districts to be on time again were not the busiest, and why they were last was not traced. The largest items left are the lines that cores write from objects, the nodes' requests and archive, and three hops of 50 to 100 ms each.

### Steady cores again

Commit 32cd0d45 ran in turn with 0.7.0, three times each, at 63,000 reports a second. Its runs cost 234, 232 and 261 µs, and 0.7.0's 341, 337 and 333.

| The median run | The limit | 0.7.0 | 32cd0d45 |
|---|---|---|---|
| Typical wait; slowest 1% | 10; 260 ms | seconds; never | 170 to 180; 550 to 730 ms |
| Longest stall at the loss: half; the last | 0.3 s | 2.4; 8.9 s | 0.7; 0.8 s |
| CPU a report | 77 µs | 337 µs | 234 µs |
| Of that: cores; nodes; districts; backfill; etcd | 47; 9; 7; 4; 10 | 137; 71; 68; 47; 8 | 114; 64; 25; 20; 8 |
| Mean ms: acknowledging; locating; committing; delivery | 5; 1; 5; 1 | 73; 122; 64; 118 | 36; 16; 25; 51 |

The ratio was 0.79 at 4f1cc03d and is now 0.69, but on another seed, where 0.7.0 cost more. The cost itself was 238 µs then, so little of that is shown to be a gain.

### Six machines, from nothing

| Eight ties; 47,000 reports a second; seed 7205 | The limit | e482b56c | 868da883 |
|---|---|---|---|
| The first cut; the first district's map | 150 s; 170 s | 204 s; 270 s | 204 s; 310 s |
| Half of the arrays calibrated; 90%; the last | 200 s | 395 s; not by 420 s | 378 s; not by 440 s |
| At 420 s: calibrated; in the largest frame | | 62%; 32% | 61%; 37%, and 70% at 444 s |
| Idle until 120 s; from 220 to 320 s | | 48 to 77%; 4 to 22% | 43 to 79%; 2 to 10% |
| Misses; twins; those that stayed; arrays wrongly `calibrated` | | 0.08%; 0.24%; 0.06%; 0 | 0.06%; 0.22%; 0.04%; 0 |

The machines wait for evidence for 200 s, and are then full. After the cut, each district unpacks all that the whole site has sent, which was 46% of the districts' samples.
That guess was wrong: over a whole start, all reading is 7% of their time. [The cold start's own entry](a-cold-start-on-full-machines.md) has the rest.

| Fixes for 95%; 49,000 reports a second; seed 7204 | 02bb380f | e482b56c | 868da883 |
|---|---|---|---|
| Clients | 2,000 | 200 | 500 |
| Located, by half minute, %; the target is 90% from the second | 0, 18, 64, 77, 80 | 4, 50, 57, 57 | 6, 59, 97, 96, 99 |
| Misses, and in the worst area; ghosts; twins | 0.63%, 6.6%; 0.36%; 0.56% | 0.55%, 3.3%; 0.40%; 0.72% | 0.29%, 2.7%; 0.14%; 0.46% |
| CPU a report: all; cores; districts | 333; 137; 87 µs | 367; 178; 68 µs | 381; 169; 88 µs |

In the first of these, districts compiled code that the installation had missed. In the second, the planner crashed, and holders could too. Locating by a draft costs twice as much as by a true map.

### Twelve machines, with 130,000 arrays

Both runs are of 868da883 on the same machines, from the true calibration, with 102,000 reports a second. Neither held.

| | The limit | 2,000 clients | 10 clients |
|---|---|---|---|
| The most that a host stole from a node | | 52%, and two more had 37 and 46% | 22% |
| Within 2 s, by half minute, % | 99.9 | 59, 1, 0, 0 | 77, 0, 16, 99.9 |
| Third report to published, from 30 to 60 s: typical; slowest 1% | 10; 260 ms | most were never published | 452; 2,058 ms |
| On time after the loss: half; 90%; the last | under 1 s | never | 21; 21; 44 s |
| A node's process, in cores | 0.1 | 0.5 to 1.0 | 0.5 to 0.85 |
| Before the loss: computing; in the kernel; on disk; stolen; idle, % | | 52; 20; 0; 16; 13 | 59; 20; 0; 8; 14 |
| CPU a report: all; cores; nodes; districts; backfill; etcd | 77 µs | work was left undone | 287; 121; 100; 35; 19; 9 µs |

**Clients that have fallen behind keep the site down.** In the first run five nodes were overloaded within 8 s. From 30 to 60 s, two fifths of the nodes' samples were in
catching clients up from the archive, against a fifth in applying the log. An area client's catching up reads the whole site's lines, and looks up their earlier revisions on the event loop.
It must cost only that client's ground, and run outside the node's process. The hosts stole more in this run, so the second does not show that clients alone began the overload.

In the second, the first node fell behind while it led, and its gateways left it. The client of the whole feed was 4 s late until that node was lost, so it probably stayed there.
The script read two nodes' metrics on either side of a handover, and so stopped both. Ten machines then had 99.9% on time in the last half minute.
Sealing segments and looking for repeats still ran in the nodes' own processes, and were a fifth of their samples.

## Questions for the reserve's machines

1. Once catching up costs only a client's own ground, and the node seals and looks up repeats elsewhere, do twelve machines hold 130,000 arrays with 2,000 clients? One machine has too few cores for that site.
2. If they do, or if what gives is only CPU: do twenty hold the reserve, and what gives first?
3. After each change to the cold start, do six machines map a province within 420 s, and locate from fixes within 30 s?

### Twelve and twenty machines

Each column is one run from the true calibration, with 2,000 clients and the leader lost at 65 s. The machines differed from run to run, except that the last two shared twelve.

| | The limit | 130,000; d7737e59 | 260,000; fc497694 | 260,000; 6edea245 | 130,000; 87179f1d |
|---|---|---|---|---|---|
| What was new | | Catching up by own ground; sealing in another process | Fewer refinements; workers read from followers | etcd at niceness -15; a very late node sheds its work | Nothing more |
| Reports a second | | 126,000 | 199,000 | 199,000 | 126,000 |
| Machines that lost a fifth or more to their hosts | | 2 | 2 | 3 | 4 |
| Within 2 s, by half minute, % | 99.9 | 99.5, 99.7, 94.4, 97.0 | 4, 0, 0, 0 | 3, 0, 0, 0 | 83, 90, 92, 99.7 |
| Third report to published, from 30 to 60 s: typical; slowest 1% | 10; 260 ms | 366; 1,226 ms | 707; 3,362 ms | 770; 3,540 ms | 461; 1,949 ms |
| On time after the loss: 90%; the last | under 1 s | 51; 52 s | never | never | 12; 13 s |
| A node's process; its archive's helpers, in cores | 0.1 | 0.52; 0.24 | 0.62; 0.39 | 0.68; 0.33 | 0.52; 0.23 |
| CPU a report: all; cores; nodes; districts; backfill; etcd | 77 µs | 233; 105; 74; 28; 17; 7 | 270; 109; 103; 37; 12; 7 | work was left undone | 242; 112; 73; 33; 15; 8 |
| Mean ms: an append to etcd; acknowledging; committing | 2; 5; 5 | not timed; 97; 82 | 154; 221; 198 | 101; 181; 159 | 94; 141; 117 |

**Clients no longer bring 130,000 arrays down.** The first run held until the loss. The parts that were then taken over were silent for 4 to 7 s, and late for 50 s, since each needs 0.7 of a core and has little left to catch up with.
In the last run they recovered in 13 s, but the first minute was worse. More of its machines were slow, and it was not run in turn with the first, so a regression is not ruled out.

**The reserve fails at the slowest machine.** The site's CPU cost is only 1.15 times the province's, but a node's share of it cannot be shed. Every node applies and archives the whole log, which takes
a core on a good machine. One that gets 60% of its time falls behind for good, whatever seats and gateways it gives up. The client of the whole feed probably stayed on such a node in both runs; the benchmark does not record which node it used.
A node judges its own lag only when a beat comes back, so one whose beats all time out never says so.

We guessed that letting a very late node shed its work with no regard to the others' room would free that client. It did not, and the second run was worse: three nodes shed at once on to machines that were already full.
That rule and etcd's priority went in together, so neither's effect is known by itself, and only appends are plainly quicker. The rule, commit 6edea245, was taken out again.

**Refused reports come back too slowly.** Reports that are sent again go by the backlog's lane, which waits whenever a core is more than about 20,000 of the whole site's reports behind. Seven minutes after the second
run began, an otherwise idle reserve was storing 5,000 a second. In the first run the benchmark exported its reports before they had all come, and counted 563,473 as not stored. It now waits. In the second, the site's count reached
23,938,329, for 23,938,303 that were due, but three of its exports timed out.

What the reserve needs, in order:

1. A node that is no replica should apply and archive only its own ground. This is a change of design, since the feed's one order rests on every node applying everything.
2. A client should leave a node by the age of its lines, without being told.
3. A takeover's first 4 s of silence must be traced, and parts should be smaller than half a core.
4. The backlog should be paced for each part.

### Six machines from nothing, again

| Eight ties | The limit | 33366d99; seed 7205 | 3a98a7ea; seed 7406 | 87179f1d; seed 7406 |
|---|---|---|---|---|
| Reports a second; the most that a host stole | | 47,000; 29% | 61,000; 25% | 61,000; 48%, and two more had 42 and 47% |
| The first cut; the first map | 150 s; 170 s | 150 s; 207 s | 90 s; 163 s | 305 s; about 430 s |
| At 420 s: calibrated; in the largest frame | | 75%; 72% | 75%; 51% | none |
| Misses; twins; those that stayed | | 0.09%; 0.22%; 0.04% | 0.08%; 0.57% | no lines |

The second seed has many false reports, which brought the cut forward before the borders were known, and its districts stayed in six frames. A site of this size now waits at least 125 s.
The one run with that wait had three very slow machines, and its searches got a tenth of each machine while half stood idle. Probably the screen waited for the slowest searcher, but that was not traced,
so the wait itself has not been shown to help on separate machines.

### Steady cores, a third time

Commit 6edea245 ran in turn with 0.7.0, three times each, on the same seed as 32cd0d45. These are all of the runs.

| | Target | 0.7.0 | 0.8.0 |
|---|---|---|---|
| Reports lost or stored twice | 0 | 0 | 0 |
| Within 2 s of the third report, in the worst half minute | 99% | 39, 6, 36% | 99.84% in each |
| Sounds located by the end | 99% | 76, 66, 78% | 99.85, 99.84, 99.85% |
| Median wait | | 2.3, 5.4, 2.4 s | 0.15, 0.15, 0.16 s |
| Slowest 1% | 0.4 s | not located | **0.56, 0.55, 0.59 s** |
| Longest stall of any district | 1 s | 31.3, 6.2, 9.4 s | 0.7, 0.8, 0.7 s |
| Misses; ghosts; twins, at worst | 5%; 0.5%; 1% | 0.19%; 0.16%; 0.25% | 0.28%; 0.30%; 0.35% |
| CPU a report | 0.55 of 0.7.0's | 339, 317, 337 µs | **209, 204, 211 µs** |

The ratio of CPU time is 0.62. Release 0.7.0 filled its cores and left work undone, so its true cost is higher than that shown. The host took 3 to 17% of its second run.

| The median run | The limit | 0.7.0 | 32cd0d45, on another day | 6edea245 |
|---|---|---|---|---|
| Typical wait; slowest 1% | 10; 260 ms | 2,350 ms; never | 170 to 180; 550 to 730 ms | 154; 560 ms |
| CPU a report | 77 µs | 337 µs | 234 µs | 209 µs |
| Of that: cores with their backfill; nodes; districts; etcd | 51; 9; 7; 10 | 180; 71; 74; 10 | 134; 64; 25; 8 | 120; 54; 25; 9 |

The ratio is 0.62, against a target of 0.55. Lines are still written from objects, and the locator's kernels are at twice their floor.

Small sites were timed in turn too. A replay of `grove` took 14.0 CPU s, where 0.7.0 took 16.8 and the first working version, 3a13ed0, 11.8. That version had 1.65% misses, against 0.25%.
One replay of Fernmoor with fixes for 95% (seed 7411) took 61 s for 0.7.0's 161. Its cold start was 28 s for 292, with 0.29% misses for 0.68, recall of 99.91% for 98.43, and ellipses of 11.8 m for 10.4.
