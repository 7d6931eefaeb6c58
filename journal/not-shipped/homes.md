# Homes: where a report is stored, and how cells are made

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

Once a site has several logs, a report must be stored in exactly one, and a resend must be recognised. An array's first
reports come before it has a place, so its home must change at least once, under load, while gateways resend through
nodes that have not heard of the change. Its clock may step back by years, so its reports do not come in order of time.

## Three ways

Figures are from `python -m bench.alternatives.other_homes`: 260,000 random arrays 200 m apart, 40 cells, a margin of
1,400 m. The rivals were costed on that layout, and not built into the service.

| | A home by hash | Hand over the marks, and ask | **Freeze the marks** |
|---|---|---|---|
| Logs that store a report, margins included | 2.27 | 1.31 | 1.31 |
| Other cells that a cell pulls from | 39 | 5.1 | 5.1 |
| Cells that a gateway of 50 arrays needs for a 200 | 28.8 | 1.2 | 1.2 |
| Of a backlog from after a move, what needs the old home | no moves | 100% | 0% |
| Directory | none | a cell for each name | 19 MB stored, 89 MB in each node's memory |

**By hash** needs no handover. But every report then crosses two logs before it is located, a cell's messages grow with
the site, and one lost cell fails nearly every request and thins every sound on the map.

**Asking** was the first design. The new home takes the old one's marks of repeats and goes on raising them. A report
that is not beyond them, and is not among the last 64, might be in any earlier home, so those must be asked, for ever.
The question also races with a resend on its way to the old home. It could be mended by keeping the marks as they were
at the move, and that leads to the third way, in which nobody need be asked.

**Frozen marks.** The giver seals its log and gives each array's high-water marks. They cover all that it has stored,
and they never change. A report beyond them goes to the taker, and any other to the giver, whether it is a repeat or
not. A report's home is then a function of its identity alone, and each cell tells repeats as a whole site does.

It has two costs. An old home can never be shut down, though it must stay for its history anyway. And an array whose
clock steps back by less than its history sends new reports to the old home until it passes the mark. They are located
all the same, one commit later, because a cell pulls its own arrays' reports from their former homes.

## The seal

The seal is one number: the oldest version of the directory that may still route to this cell. A seal by name would
need the frozen marks in the ledger too, and a way to undo it when an array returns. The number voids some reports of
arrays that are not moving, from nodes that are a few milliseconds behind. Those are routed again.

It is checked where a record is applied, and not only where a request arrives, since a record may land late.

## The check

`tests/cluster/test_homes.py` runs the real routers, directory, handover, planner and ledgers in virtual time. One call
or commit in twenty is late by up to 3 s, one is doubled, and one loses its reply. Routers learn of the root late. Clocks
step by -10⁹ to +10⁸ s, boots rise and fall, counters wrap, and old deliveries are repeated. The planner dies every 3 to 24
commits, through a division, an array's move and return, and a split. At the end everything is sent once more.

Seeds 0 to 299 each stored every report once. With one rule broken, these many of seeds 0 to 19 failed:

| Broken | Failed |
|---|---|
| The marks are ignored | 20 |
| No seal | 19 |
| The seal is checked on arrival, but not in the ledger | 19 |
| A pending move's reports go to the giver, and are not held | 16 |
| The latest former home wins, not the earliest | 2 |

The replicas of a cell share one ledger there, and the intake is a stand-in. So a real site was run too: `churn`, 300
arrays, seed 11401, 330 s from a cold start, on one busy machine. It divided into three cells under traffic. A fourth node
then joined, a cell split onto it, and two replicas moved. The 80,378 deliveries held 76,496 different reports, and the five
archives held 76,496 as their home, none twice. The slowest acknowledgement took 0.53 s.

| | Divided, live | One cell, replayed |
|---|---|---|
| Ellipse misses; median semi-major of final revisions | 0.21%; 25.0 m | 0.23%; 25.9 m |
| Recall at 3 or more arrays | 99.90% | 99.90% |
| Ghosts; events ever published twice | 0.08%; 0.37% | 0.08%; 0.19% |
| Median error of a sound; of an array | 1.89 m; 1.15 m | 1.74 m; 0.73 m |
| Within 2 s of the sound, where 98.93% is possible | 97.13% | 98.79% |
| Breaches of the order rules | 0 | |

## The planner

It compares how things are with how they should be, every 2 s, and keeps no list of steps. A cell reports the checksum
of its ground, so a stale write by a former leader is found and overwritten. Only a founding is committed beforehand,
because two leaders would cut the same ground differently.

- **The giver loses its ground before the handover,** just after the taker gains it. The first plan had it afterwards.
  But the root reads no margins, so during a large site's 160 moves it would have located halves of sounds.
- **Distances are taken only within one cell's survey.** With one map of all the surveys, a frame that is renamed in
  one cell before its neighbour would empty the margin between them, and the stitch could never join them again.
- **Weights.** Three quarters of an array's weight is its share of the reports, and less if a quiet cell would get too
  large. A site that is divided before any report has come is cut by count. On an uneven 1,200 arrays (seed 12003) its cells then
  had 14,507 to 35,317 reports. A cell is split for its load only after five minutes, and borders are not shifted.
- **Merging** takes no new mechanism. A neighbour takes those of a tiny cell's arrays that it has placed in its
  margin, and its margin then reaches further. Importing the giver's calibration would be quicker, but would need a second
  way to seed a calibrator.
- **An array that is carried beyond its cell's margin** is read by every cell after two minutes. Handing it back to the
  root was the rival. But the root has an old place for it, and so would not offer it to the cells.
- **A new node.** At first any node with no replica caused a split. One split then employed three new nodes, and a node that
  came back after its replicas were rebuilt added a cell each time. Now a split needs fewer cells than nodes, and replicas move to even the rest.

What went wrong at first:

| Guess | Found | Change |
|---|---|---|
| Three ready nodes are enough to divide. | On five machines it acted before all were up. One got five replicas, and another one. | It waits a minute for every node. |
| Zoning is cheap enough to redo. | 1.7 CPU-s a round at 260,000 arrays, in the process that cuts the feed. | It is kept by cell: 0.09 s when one cell changes, and 2.3 s for a new leader. |
| Reports should travel as packed columns. | Routing takes 1.2 µs a report, encoding 0.25 and decoding 0.7. The cost is by the call. | They travel as they are, and are tabulated once, in the cell. |
| Calls need no timer: send the next when one is back. | The rate of calls then follows the log's speed, and five 4-core machines were saturated by messages of all kinds. One slow call also held up the next. | A busy lane calls every 40 to 80 ms, and a quiet one at once. What this gained alone was not measured. |

## When to divide

The first rule divided as soon as one frame had 90% of the arrays. In a fault check (seed 11504, 400 uneven arrays) that was
at 367 placed. The root placed 18 more three seconds later, but the seeds were older, and 14 of those were still unplaced 100 s on.
Recall at three arrays was 98.05%, against 99.41% in a replay with one cell, though that had no backlog or load. Between 90% and 98% the
frame must now also have stopped growing for 30 s. That run has not been repeated with the new rule. Handing late arrays over with their
places would lose less, and is not built.
