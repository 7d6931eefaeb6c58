# Retention

## The problem

Nothing could be deleted, and nothing said when a disk would be full. Deletion is dangerous here, because every part of the service took the absence of
a report to mean that it never came.

## What was chosen

| Question | Choice | What lost, and why |
|---|---|---|
| How is a marked incident's evidence kept? | Its reports are copied into settings before the deletion. Its epochs stay with their segments. | Keeping its segments of reports: one mark a day would keep everything. |
| What if a mark races with a deletion? | The record counts only if the number of marks is still what its planner saw. | Announcing the horizon first, and deleting later: a mark between the two would see evidence, and then lose it. |
| Which epochs go? | Only those in which the map is as in the last one kept. Events are restated from that one. | Deleting all by age: an event from before the ties would lose its latitude, and one from under a wrong tie would go back to the wrong place. |
| Whose clock says what is old? | The days on which reports came. A gap of over a week counts as one day. | The service's clock: on a single node, a jump of a year would delete everything. |
| What of a deleted report that is sent again? | It is refused if its time is one that the deleted days had. | Refusing every report that might be a repeat: arrays that restart at 1970 and never count their boots would be refused for good. Such a repeat is stored, and the backfill locates nothing from behind the horizon. |
| What of an event whose reports are gone? | It is never corrected, and a withdrawal that reaches so far back is refused. | Treating the reports as lost: the event could then only be retracted. |
| When does a file go? | Ten minutes after its record, and only if it lies behind the horizon and no backup is being made. | Deleting whatever the catalogue lacks: an old or empty SQLite file would take the only copy of history with it. |

These were settled by reasoning, and not by trials. The tests are in `tests/cluster/test_retention.py`.

## What I had missed

A node starts from the marks of repeats, and the reports since. Marks were stored every 250,000 reports, which on a quiet site is months. Retention would have deleted
reports that no mark covered. They are now also stored each day.

An export with no `since` began at report 0, and so went through every deleted id. A check that ends an export which a deletion overtakes showed that.

## What remains

A site of over 2,000 arrays has only some epochs of each run of 32 compared. A move of the map that comes and goes between those is not kept.
