# History across cells

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

**Problem.** In a divided site each cell has its own archive, cursors and epochs. Every read must still be the whole
site's, never stale, and never show a line that has no cursor yet. None of the choices below was timed against its rival:
they were made on correctness, and `tests/cluster/test_divided_history.py` checks each answer against the site's own feed
(160 arrays, three cells, three nodes).

## Reads go to the cells

A copy of all history in the root would make reads local, but the root would grow with the site. So a cell answers with
the `Service` methods that it has, and says where its feed stood. The front waits until the cuts have got that far. Waiting
only for the lines in the answer is not enough: an event that is absent may rest on a retraction that is not cut yet.

- **Pages.** A page's token is already a time and an id, and ids are unique across cells. So one token serves every
  cell, and stays valid through a split. A token with a place for each cell would have grown with the site.
- **Boxes.** My first rule chose cells by their present regions. It loses the history of ground that a cell has given away.
  The rule is now the cell's reach (all that it ever published) or its regions, with 5 km of slack for restating. A cell
  that has published in a frame that is gone is always asked. That is safe, but a site that is first tied after its
  division asks every cell for every box.
- **An id is no longer a cursor.** Marks, the alerts' outbox and the map all compared the two. In a cell an id is above
  2^52, so no mark would have covered its incident, and every update would have looked like an opening.
- **Alerts.** The courier looked incidents up in its one loop, so one dead cell would have stopped all alerts. Such an
  incident is now set aside and asked for again in the background. The round that first meets it can still wait 5 s.
- **Calibration.** Several cells know a border's array. Taking it from its present home would change old epochs at each
  handover, so the cut records the directory's version, and the array comes from its last home by then that has a line
  for it. Sharing out 260,000 names among 40 cells takes 1.9 CPU-seconds, in a thread.
- **Status** answers while a cell is down, since it is how an operator learns which.

## Withdrawals, retirements and revocations are pulled

Pushing them needs a record of which cell has which, and a retry for cells that are down or new. Instead each cell's
leader asks its own node four times a second. A decree only goes forward, so copying one from an old view is harmless.
A read that depends on them carries the root's version, and the cell catches up first.

A withdrawal's span is by time of receipt, and a neighbour receives its copy of a report a moment after the home. So a
report within that moment of either end may count in one cell and not in the other.

## Backups are not one moment

A consistent snapshot would stop every border while the archives are pinned. Instead the root is copied first, so that
every cut finds its lines, and the backup starts again if the directory or the decrees changed meanwhile. A restore
lowers each cell's place in its neighbours' reports and notes to what their copies have. What remains is a loan that the
borrower's copy has and the lender's lacks, so a sound of those seconds may be published by both. Giving each such
report one holder at the restore is no cure. A loan that was returned and used between the copies is already in a live
event of each, and the restore would have to retract one.

A restore cannot know the new site's nodes or free ports. So it makes each archive its cell's seed, and the root's leader
places the cells. Two faults turned up in reading the code for this. A restore dropped the counts of notes. And a folder
of an earlier cell with the same number would have been taken for the new one's; each folder now names its lineage.
