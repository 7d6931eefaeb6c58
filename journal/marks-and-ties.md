# Marks and ties that cannot be lost, and a page that does not flatter

## Marks

A mark was one setting for each incident, so the second ranger erased the first. A list in that setting would need each writer to
retry with the whole list, and a node of 0.3.0 could not read it during an upgrade. Each mark is instead a setting of its own,
numbered, and written only if its number is free. A writer that loses takes the next. The first has 0.3.0's key, so nothing is migrated.

**What a mark covers.** By the clock, a shot fired before the mark but delivered after it would be hidden, though no ranger had
seen it. By the incident's newest line, every revision of the marked shot would bring it back. So a mark holds the cursor that the
ranger saw, and covers the events whose *first* line is no later. The cost is that a running saw marked `false` returns with its next sound.

**Notes.** Saving when the field loses focus looked simplest. But tapping a verdict takes the focus first, so each note would have made two
marks. The note is saved on losing focus only once a verdict has been tapped, and otherwise on leaving the incident or the page.

## Ties

Each set is copied to a key of its own before another replaces it, and the replacement names the version that it saw.

| Undo means | Fault |
|---|---|
| The version before | A second undo takes back the first. |
| A stack, inferred from equal sets | Adding a tie and removing it by mistake looks like an undo, so the real undo removes another. |
| **The version that each set records** | None found |

Ignoring a click's `detail` above 1 would stop a double click, but not two taps that the browser does not pair. The removed row instead
keeps its place for 2.5 s, so that the second tap has nothing under it.

## The operator's figures

The count and the chart came from epochs. The calibrator notices silence only against other arrays' reports, so a whole site's outage is in no epoch,
and no choice of epochs could have drawn it. The count now also uses the leader's list of unreachable arrays, and the time of the last report.
Each node notes it every 10 s, in memory. The cost is that the chart starts again when its node does.

On three real nodes with heartbeats, a stopped forest showed 0/60 when looked at 45 s later, and the dip was on the chart after a reload.

A node that has lost its majority hears no beats, not even its own, so `/v1/nodes` would call it down while it answers. The page says "not known" of all.

The site was taken to be the discs round its arrays, so a hole in it was "outside". It is now also their convex hull. That shades a
real bay as thin, which is the safer mistake.
