# What a map from ties may learn, and how it takes that back

## The problem

A shower, a saw, a storm, a queue or a step of the clocks could each wreck a quiet site's map for days. Eight scripts showed it, on 56 tied arrays.
They had two causes in common. Chance was learned as readily as a shot, and only located sounds could correct the map.

## The design

1. A sound is judged by the other reports of its time (`surroundings.py`), and not by the locator's odds, which rest on learned laws.
2. Bursts are found with no map (`bursts.py`), and tried by the map, the map without headings, and the ties alone (`retrials.py`).
3. Only a doubt that the next sound undoes may rest on one burst. Every other verdict needs a second.

| Script | 0.6.0 | Now |
|---|---|---|
| A shower, then 16 shots | 0 or 1 located in the worst worlds | 16 |
| A first backlog | Times up to 4,274 s out | Under 1 s |
| Arrays turned, 24 shots | 5 to 11 located | 24 |
| Half the arrays swapped, 24 shots | 9 or 10 put about 200 m out | All located in most worlds. In 2 of 11, under a quarter had a place after three days. |

## What failed

- **Counting a rejected sound's reports as strays.** A busy site's first lesson was rejected, which made the next a surge, and so on for ever. Sounds of eight reports now explain theirs, believed or not.
- **Counting a volley's unmatched shots as a surge.** Volleys on vague clocks leave many over, and two weeks of `forest` lost their first lessons. Shots within 8 s no longer count.
- **Learning no laws if any sound of a lesson was in a surge.** A busy site with no directions then never learned any, and had 297 events where it had had 317.
- **Finding a saw by the reports that it leaves over.** Its timers repeat the chance bang every 2 s, so it leaves none.
- **Finding thunder by far arrays alone.** A near strike fits a point inside the site, and a small site has no far arrays. Ellipses stayed at 98 m until a storm was remembered, and near arrays that do not fit were counted.
- **Starting again whenever the ties alone matched 80% of two bursts.** With vague clocks they match that many even when each array has moved one spot along a grid. The map started again on wrong ties, and 23 of 24 ellipses missed.
  The median misfit did not separate the cases: 0.45 to 1.6 sigmas when swapped, and up to 0.55 when right. `layout_nats`, from the map from sounds, does: -9 to -22 after two bursts when swapped.
- **Letting one well-matched burst clear rebooted arrays.** One of 10 in 11 did so for a swapped half. Times must now bear the layout out as well.
- **Naming the rows of either of two trials for a slip.** That set two right rows aside, and the second trial alone missed one. A third, on both trials' reports, finds the ends.

## Not built

- **Restoring single arrays to their ties.** The search already does that where neighbours locate sounds. Where they do not, the whole map starts again, which is simpler and costs a few wider ellipses.
- **Holding back every array that reboots.** That would spare the first misplaced shot after a swap, but delay the first shot after every battery round.
