# Ended placements, and the ties that belong to them

Restating moves a sound as the placements round it have moved. That is right only while a placement stands for one
spot on the ground. 0.4.0 broke this in four ways: the checker deleted placements, a survey kept one tie an array, a
young placement absorbed a short move, and a merge could rest on an array that had been carried off.

## The rule

A placement that its array has left is ended and kept. Only one that was never right is dropped. A frame whose arrays
have all left is still published, and its own ties still put its sounds on the Earth.

Stored placements have no id, so two epochs' placements are the same if they begin within 30 s of each other, or if
the later epoch's spans the earlier's.

## Where the gap is kept

Between an array's last sound in one place and its first in the next, nothing shows where it stood.

| Option | Why it lost |
|---|---|
| Leave the gap between `until_s` and `from_s` | The locator passes over a placement outside its span, so a backlog from the gap would lose the array. |
| Two more fields of `PLACEMENT` | They vanish with a placement that is dropped, whose successor would begin at minus infinity again. |
| Work it out from the clocks | Receipts move a quiet clock's times, and old clocks are forgotten after 30 days. |
| **A table of gaps in the epoch** | An old node drops it, and ties then go by their times alone, as before. |

## Which placement a tie is of

The first plan gave every tie in a gap to the new place. But a site is often tied in a silence, and an array may be
moved later in the same silence. So the distances to the twelve nearest ties decide. They need no fit, and work in
each frame alone. If both places fit, a reboot before the tie means the new one, and otherwise the tie is set aside.

Keeping old placements made two new problems, which the same distances solve:

- An undated tie meant the array's first placement, which after a trial in the yard is the yard.
- A map that is ended by mistake and found again would have had no ties. A tie now serves each frame in which its
  array has the same neighbours at the same distances, in the same directions by its own axes. Distances alone would
  also accept a layout that was copied elsewhere.

## Costs

- The sounds of a wrong map that is ended stay as published, where a deletion once moved them with their arrays. No
  evidence tells that case from a move.
- Ended placements stay in every epoch, about 200 bytes each before differences.
- A replay has all its ties from the start. If half of them are of places that the arrays have yet to reach, the
  first map has no majority, and its lines on the feed have no latitude.
