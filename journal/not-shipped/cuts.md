# One feed from many cells

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

Each cell numbers its own lines and epochs. The contract wants one cursor that resumes on any node, and an `epoch` and a
`published` that never fall. The reserve has 40 cells, 21,000 lines a second and 2,000 clients by area, so no node may
have to read every line, and a cell that fails must not hold up the others.

## The two ways

| | Cuts | Closed timestamps |
|---|---|---|
| Order | The root commits how far each cell has got. Within a cut, lines go by cell. | Each commit of a cell promises that no earlier line follows. A front sends a line once all the client's cells have promised as much. |
| Cursor | One dense integer, which goes on from the undivided site's | A time, a cell and a number |
| Epoch | Rises with any cut that raises a cell's | Not solved. It would need a commit at the root after all. |

`python -m bench.alternatives.closed_timestamps` runs both over the same stand-in cells and real WebSockets, without TLS.
The cuts are the product's, in a real front that also leads the root, with 5 ms for a commit. The rival is a model: it has no
catching up, no restamping and no epoch, and reads one replica. Delays run from a line's commit in its cell. Each figure is
one run of 12 s on a 32-core machine whose load was 40 to 85, so the tails are pessimistic.

| Cells, lines a second in each, clients of this front | Cuts: p50 / p99 | Calls a second | Closed timestamps: p50 / p99 | Calls a second |
|---|---|---|---|---|
| 5, 2, 400 by area | 10 / 24 ms | 99 | 1 / 85 ms | 52 |
| 5, 525, 400 by area | 39 / 69 ms | 449 | 1 / 12 ms | 458 |
| 40, 525, 50 by area | 78 / 165 ms | 1,944 | 1 / 13 ms | 3,029 |
| 40, 525, the whole feed | 80 / 127 ms | 2,067 | 14 / 41 ms | 3,610 |
| 5, 525, the whole feed, one cell silent for 4 s: the other cells' lines | 35 / 61 ms | 425 | 11 / 3,886 ms | 437 |

**The rival is faster whenever nothing fails,** by 40 to 80 ms under load. Most of that is pacing, which the rival does not
have here: at 40 cells each of its fronts makes 3,000 calls a second, whereas 1,500 of the cuts' calls are made by one node
and the others make about 400. In a quiet site it waits for idle cells' heartbeats. We chose cuts because a cell that stalls
holds up nobody else, and because the contract's epoch needs the root in any case. The price is that the aim of 30 / 100 ms is
out of reach at the reserve, and that every feed stops while the root changes its leader.

## What a cut takes

- **Only what a majority has applied, and all the prompt replicas.** A cut line that cannot be read blocks every client that
  wants it. Waiting for all three means that one survivor can serve what was cut, and it does so even without its majority.
  A replica that is 0.1 s behind the majority is left out until it has caught up. That one rule covers a killed, a paused, a
  cut-off and a slow replica, and needs no detector of failures.
- **Never across a change of a cell's epoch.** Otherwise a line would carry an epoch that invalidates its position.
- **Runs name both ends,** so the gap that a restore leaves in a cell's cursors never enters the site's.
- **A cut is fenced by its number, and not by the leader's term.** Any cut that extends the last is right, whoever drew it
  up. So a leader can send a slow one again, and a new leader needs nothing from the old.
- **The first cut only divides.** Cell 0's lines before it in the log keep their own stamps, which makes the moment of
  division the same on every node.

## Stamps

Lines are stored once, in their cells, and restamped when read. Every node keeps the cuts, in chunks of 1,024 segments with
one index row for each cell and chunk. An SQL row for each segment would have been 500 rows a second on every node.

`solved_epoch` becomes the last epoch of the site that holds the cell's calibration. In the usual case that is the line's own
`epoch`, and needs no look-up. A line is also marked `delayed` if its event's first line was cut over 2 s after the sound, or if
it waited 2 s itself. An event's id is the cursor of its first line, so history gives the same answer as the feed without
reading earlier revisions.

## Which cells a client watches

Regions' boxes are not enough: an event may lie outside them, regions change, and a revision must reach whoever had an earlier
one. So each cell has a *reach*, a box for each frame that holds every position that it has published. It only grows, in steps
of a kilometre, and a cut that takes a line outside it widens it. A cell that has split is therefore still asked by clients of
its former ground. That costs calls and never a line. A box in each segment would be exact, at several times the size of a cut.

A front pulls for all its clients in one round, in the cuts' order. If a cell has not answered in 0.3 s, the clients that watch
it go back to catching up and the rest go on. A catching-up client could chase the live edge for ever, since its pull takes as
long as the live one. So its filter joins the live pulls at once, and it takes the last stretch from the front's memory.

## Pace

| Step | Five busy cells | Forty |
|---|---|---|
| A gap of 10 ms, or 1.1 ms a cell; cut a fixed time after the first answer | 100 cuts a second, by design | 91 / 234 ms; 2,614 calls a second and 0.27 cores with no clients |
| Wait for the replicas that had lines in the round before | | 50 / 104 ms |
| The gap follows the feed's rate, up to 40 ms and 1 ms a cell | 22 cuts a second; 39 / 69 ms | 78 / 165 ms; about 1,500 calls a second with no clients |

With the fixed wait, a round's late answers woke the next round before its own had come, so cuts ran a whole round behind.
The machine's load also fell from 75 to 35 between those two runs. The third step gives the gain back on purpose: five 4-core
machines were saturated, and their cost was by the message.

One fault was found only by the bench. Rounds were numbered by dividing the time by the gap, so a cell that was added between
two readings put the next round hours away. A test now adds eleven cells under load.

## Checks

- `tests/cluster/test_cutter.py` runs the pure logic with two leaders at once, replicas that lag and fail, and cuts that land
  late or twice, on 100 seeds.
- `tests/cluster/test_cuts.py` runs real services, archives and hubs in virtual time. It divides a site under clients, and
  kills, pauses and cuts off one to three replicas of a cell, or the root's leader. Every client must get exactly its filter of
  one feed, byte for byte. Three seeds are in the suite, and seeds 11000 to 11039 passed too.
- Five faults were put in on purpose: cutting across an epoch, cutting what one replica has, not telling a client of a gap,
  going live too early, and waiting 1 s for a replica. The second passed the virtual-time tests, which is why the pure ones exist.
- On four real nodes with 1,200 arrays (seed 12003) and the root's leader lost, the scorer found no breach of the order rules, and
  20 clients by area missed none of 7,061 lines.

## Left as it is

- If every replica that has a cut line is lost, clients of that cell and of the whole feed wait there until one returns. So do
  alerts, which read the whole feed. Skipping the line would break the cursor's promise.
- A client of the reserve's whole feed costs its node about 0.3 cores. While it is over 3 s behind, its lines are pulled twice.
