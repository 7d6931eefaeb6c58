# Planning parts, and placing seats

## The problem

Release 0.5.0 cut a site into at most eight parts, in the leader's core, from a whole epoch's places. It guessed a crowd's cost from its rate,
and shared parts by idle cores. At 260,000 arrays no core may hold a whole epoch, there are over 30 parts, and 130 districts need machines too.
A part now owns its ground, so every array that changes parts is a takeover, where it used to cost nothing.

## What a part is made of

A part loads the calibration of each district that it touches, and writes the states of whole regions. So we group **blocks**, which are whole
districts as a rule. Their margins are in the districts' plan already, and say which are neighbours. The planner therefore needs no places, and
can make parts at a cold start, before there is any map. Only a district that is too full for one part is opened, and taken region by region.
The districts' margin is 1.4 km, or 1.75 of the longest half range. [parts.md](parts.md) found no loss down to 1.5.

Margins overlap, so the load of several blocks is not the sum of their loads. We sum the arrays by which set of blocks reads them, once for each look.
After that any union is exact, and costs no pass over the site. Cuts use the districts' own spectral bisection, on the graph of blocks.

## Few changes, or the best cut

`python -m bench.balancing --arrays 260000 --seed 5`, and the same with `--afresh`, which cuts the whole site again whenever a part is too full, as 0.5.0 did.
Both number their parts so that the fewest arrays move. Loads are drawn, and no reports are located.

| The load becomes | Parts: shed or split | afresh | Read over own | afresh | Arrays moved | afresh |
|---|---|---|---|---|---|---|
| An uneven peak | 33 | 33 | 1.25 | 1.25 | 95% | 95% |
| A fifth more | 33 | 33 | 1.25 | 1.25 | 0 | 0 |
| Half of it moves elsewhere | 30 | 29 | 1.21 | 1.20 | **8%** | 40% |
| Nine tenths in a twentieth of the site | 60 | 64 | 2.22 | 2.21 | **24%** | 115% |
| The first peak again | 30 | 35 | 1.24 | 1.25 | **14%** | 64% |
| Quiet | 24 | 25 | 1.20 | 1.21 | **12%** | 21% |

We expected local repairs to leave ragged parts. They read no more than fresh cuts, and move a fifth as many arrays. A fresh cut is still tried every
three minutes, since the parts of a cold start follow the order in which districts were found.

Our first version tried a fresh cut at every look, with every count of parts in turn. A look took 2 to 3 s, and 27 s in the crowd. Counts that rise by 12%,
and sums over only the arrays concerned, gave 0.4 to 1.3 s and 8 s. Leaving the fresh cut out of ordinary looks gave 0.1 to 0.4 s and 0.7 s.

## What a report costs

The old planner multiplied a busy array's rate by up to five, and had to be told of rain, which is busy and cheap. Now each holder's CPU time is in its
node's beats. What exceeds the usual price is put down to the part's arrays by the squares of their rates. That covers crowds and slow machines with no special case.

The leader's node has no clocks, and at first counted a backlog as load. An independent review (by a model) found that. A report that its array's own clock makes
between a minute and a year old now counts for a twentieth.

The measure only ever raises a load. Before a district has a map its part costs almost nothing, and parts planned by that would be swamped by the first epoch.

A district is the other way round. It takes a whole core while it makes its first map, or whatever share of one it gets, which says more of its machine than
of itself. Placed by that, a node with one young district would look fuller than one with five new ones. So a district's measured time counts only up to 1.5 times what is expected.

## Placing

We kept the greedy rule of [crews.md](crews.md), with three changes.

- Parts are judged by the parts' work alone. Calibration has a low priority, so a node that is full of it still has room for a part.
- A standby is chosen as if its holder's node were lost. In the tests no two parts of six or of twenty nodes then have the same pair.
- The node that leaves stays listed until the new one is ready, so a move never leaves a part with no standby.

The first version only moved a role to a third node. On two nodes that can never even anything out, so a holder may also change places with its standby.

After a power cut, the first three of twenty nodes would have been given all 130 districts. So a node that has just started waits up to 30 s for the listed nodes that it has not heard.

Standbys were first to be shed above a strain of 1.15. A machine that is full cannot show that, since measured times add up to its cores. The bound is 1.

## A full machine

The first cold start of 65,000 arrays, on six nodes of four cores, filled every processor from 250 s on. Three of our choices made that worse.

| What we saw | Cause | Change |
|---|---|---|
| Parts went from 8 to 13, which only added margins and standbys. | A part split at 0.66 of a core. On a full machine a report costs a third more, and the backfill's work counted too. | It splits at 0.85, and not at all once holders take 60% of the spare cores. |
| Nodes refused reports 14 times, though the log kept up. | With late beats a node kept 0.15 s of its reports in hand, while a write took 0.3 s. | It keeps 2 s, and sends 0.5 s at a time. |
| Beats were late. | Cores had the node's priority, and a process at nice 15 keeps its processor for a whole time slice. | Parts' cores run at nice 4. Districts and backfills run under `SCHED_IDLE`. |

`python -m bench.priorities` times stand-ins on four cores. These are two runs of each, beside much other work, so only the direction counts.

| Calibrators | Cores' niceness | The node's wait, p50 | p90 |
|---|---|---|---|
| nice 15 | 0 | 5.7, 8.0 ms | 13, 16 ms |
| nice 15 | 4 | 0.8, 1.5 ms | 3, 11 ms |
| idle | 0 | 8.1, 0.1 ms | 17, 6 ms |
| idle | 4 | 2.9, 0.1 ms | 6, 3 ms |

On six separate and slower machines the map then stalled at 61%, with 0.2 of a core for each district. The backfill of the cold start took 0.3 of a core on each node, and standbys 0.45.
So old debts now wait on a full machine, and a part's backfill runs at nice 19, so that the gap of a takeover no longer shares one district's time. That was not run at this size.
Our first rule held every long debt whole. Its test failed, since a takeover's gap had merged with a newly placed array's past. That past is now set apart while the array still has no clock.
Standbys stay. Without them a lost machine would stall its ground for seconds, which breaks a promise, where a slower map only costs time.

**Splitting a part for being late lost.** In a crowd on 9,000 arrays (`bench.park local --crowd-at 25`), a part stayed 4 s behind and did not split again. We
made a holder that stays 1 s behind count as 1.25 cores. That gave five parts for two, and 60% of sounds located where 87% had been, in the third half minute.
The cores took 2.7 processors either way: other work had filled the machine. A late core that has a processor is busy all the time, so CPU time alone is the better sign.
A last run without that rule, also beside other work, split 26 s after the crowd began. In each later half minute it located 92 to 94% of the sounds, and 31 to 88% within 2 s.

## What was left out

- **A narrower margin in a crowd.** 0.5.0 used 1.25 half ranges there. It would save part of the 2.2 above, but the backfill now relies on the margin too.
- **Other programs' use of a machine.** 0.5.0 read idle time, which a calibrator at low priority also fills.
