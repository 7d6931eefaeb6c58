# History by the best ties now known

## The problem

A line of the feed never changes, and in 0.3.0 history was the feed. After wrong ties were corrected, an earlier shot stayed
1,054 m out with a 12 m ellipse. Sounds from before the first ties never got a latitude, so they fell out of the tied map, GPX
and `bbox`. The rangers' tools kept the wrong place, or never heard of the sound.

Reading the calibrator showed a third case. A frame keeps its name if new ties move it by less than 50 m. With ties 35 m out,
97% of the earlier ellipses miss, and nothing in a line or a frame's name says that anything has changed.

## Where to do it

| Option | For | Against |
|---|---|---|
| New revisions on the feed, from the backfill | No new concept. Positions would gain from later clocks too. | A year of history would be located and sent to every client again for each tie. |
| Rewrite the archive's index when an epoch moves a frame | `bbox` stays plain SQL. | Each tie rewrites all history on the write path. Old archives need a migration, and a node in mid-rewrite answers otherwise than its peers. |
| One stored motion for each frame's name | Cheap | It cannot see the 35 m case, and does not know how much of each old ellipse was the ties'. |
| **On reading, from the line's own `solved_epoch`** | A pure function of the archive: the same on every node, and right for 0.1.0's archives as they are. | Each distinct epoch on a page must be unpacked. |

Only the last was built.

## The motion and the ellipse

The locator adds to a fix's own covariance the `shared_covariance_m2` of the nearest array that reported, and the frame's stretch.
Both are in the old epoch, and the line names its arrays, so they can be taken off exactly. The new epoch's are put on, with
the scatter of the eight neighbours about their similarity. A neighbour that has moved alone is left out.

`python -m bench.restating truth grove churn` (60 arrays, 420 s) and `truth islands --arrays 100 --duration 600`, seeds 1001 to 1006.
The real calibrator gets the true ties after 70% of the time. The rows are the last revisions from before then. Each cell is
misses (worst seed) and the median semi-major axis. Restating adds and drops no event, so recall is the feed's.

| First ties | As published | Old ellipse kept | New error added to it | **Exchanged** | Located after the change |
|---|---|---|---|---|---|
| `grove`: none | no latitude | 3.7% (9.0%), 15 m | 0.2% (0.5%), 19 m | 0.3% (0.7%), 15 m | 0.3% (1.0%), 14 m |
| 1,054 m out | 100% | 0.3% (0.7%), 15 m | 0.2% (0.5%), 18 m | 0.3% (0.8%), 15 m | 0.3% (1.0%), 14 m |
| 35 m out | 97% | 0.3% (0.7%), 15 m | 0.2% (0.5%), 18 m | 0.3% (0.8%), 15 m | 0.3% (0.7%), 14 m |
| three of 41 m accuracy | 0.2%, 94 m | 0.1% (0.5%), 94 m | 0.1% (0.5%), 95 m | 0.4% (0.7%), 15 m | 0.3% (1.0%), 14 m |
| `churn`: none | no latitude | 1.7% (3.6%), 17 m | 0.2% (0.5%), 20 m | 0.3% (0.6%), 16 m | 0.2% (1.0%), 15 m |
| `islands`: none | no latitude | 17% (32%), 18 m | 0.8% (2.0%), 27 m | 1.0% (2.6%), 25 m | 0.9% (2.2%), 24 m |
| `islands`: three rough | 38% have one | 9.0% (28%), 50 m | 0.4% (1.0%), 62 m | 0.9% (2.3%), 26 m | 0.9% (2.2%), 24 m |

Keeping the old ellipse is dishonest, and adding to it wastes the new ties. The exchange gives what the locator would have.
On `islands`, 14% of the sounds are in frames that still have no two ties, as are 13% of the later ones.

Frames that the calibrator itself replaced, with the true ties from the start: `camps` (150 arrays, 600 s) and `rollout` (40 arrays,
4 hours), seeds 1001 to 1003. Four of the six had one, with 394 sounds that had no latitude. All got one, and 3 missed.

**A wrong guess.** We expected a motion fitted to the eight neighbours to beat one for the whole frame. On these sites it does not: no
mean or median differs by more than 0.1 points or 0.2 m. It stays because a frame that is cut in two, or straightened over tens of
kilometres, has no single motion. That has not been measured.

**Losing the ties.** A sound could keep its published latitude while its frame has no ties. But after wrong ties, right ties and
then none, that would bring the wrong place back. So it loses its latitude. If its arrays are missing from the epoch in force,
the newest epoch that has them is used.

## `bbox`

The index holds positions as published. For each frame that a search meets, one similarity is fitted over epochs that span the
frame's life, at doubling distances from its first. SQL passes what that puts within the box, plus the fit's misses and 75 m.
Those events are restated and tested exactly. A frame can go further astray and come back between two sampled epochs, in steps
too small to rename it, so each epoch records how far it has ever gone, and the slack grows with that.

`python -m bench.restating speed`: 800 arrays, an event a second and an epoch every 33 s for 7 days, **all** of it restated. CPU time for a
page of 100, on a reader with nothing cached, and then again.

| Search | Each epoch on the way unpacked whole | **Differences summed as byte planes** | 0.3.0, with no restating |
|---|---|---|---|
| Last night's gunshots | 67, 16 ms | 71, 16 ms | |
| The same as incidents, newest first | 75, 34 ms | 181, 30 ms | |
| A 2 km box, all time | 511, 33 ms | 185, 23 ms | 5 ms |
| A 100 m box, all time | 6,582, 6,711 ms | 2,758, 888 ms | 246 ms |
| An empty box, all time | 810, 511 ms | 474, 351 ms | 200 ms |

The cost follows the number of distinct epochs on the page, not the length of history: about 4 ms each here, and 20 ms at 9,600 arrays.
The small box is the worst case, since five of six candidates are in the slack and each has an epoch of its own. The next
step would be a stored list of the epochs in which the geometry changed, which a calm site would have few of.

## The rangers' tools

Each courier keeps the epoch by which its tool is right. When the epoch in force has other frames, or has moved some tied arrays by a quarter of
their ellipse, the last day's incidents are owed again, and [then the older ones](bugs/r8-alerts-that-never-arrive.md). Those that have not changed are dropped unsent, if this leader sent them.

Two faults came out of the test, which loses the leader in mid-correction:

- A webhook's id was the feed's end, which a correction does not move, so receivers would have dropped it as a repeat. The epoch is now added.
- A successor sent an opening again, with the corrected place. The receiver dropped it by its id, and no update followed, since the incident had
  no new line. A restated opening is now followed by an update, and the debt is stored before anything is sent.
