# Vehicles' ellipses, and saws that start beside another

## Vehicles

About 1.3% of vehicles' lines missed (16 of 1,258, on the second generator's `sky` 1 to 11, 11202 and 11216). Some worlds have
only 40 such lines, so two misses break the 5%. Thirteen were lines of runs, nearly all of 7 to 13 reports and just outside at one end of the track.

| Cause | Change |
|---|---|
| The factors for reweighting, misfit and few arrays widened the position's variance, but not the velocity's. | They widen both. |
| With one report from each array, errors of position and velocity go together, and add at one end of the span. That term was left out. | The ellipse takes the worse end. |
| A faint vehicle at 8 m/s passed for still after 10 s, and was fitted with no motion. | It is fitted as moving until a vehicle at 6 m/s would have shown. |

The first two left 6 misses on those seeds, leaving out seed 5, which had none. The third mended one more. Three of the rest are bangs of three or four reports.
The price is a semi-major about a quarter longer, and fewer lines of a vehicle far beyond the edge, whose ellipse passes the limit.

**What failed.** The longer wait first held for everything that asks whether a run is still. Young saws then had more lines, of 4 s each,
and more of those were blends: ghosts on `offpeak` 5 rose from 0.09% to 0.27%. Now only a line's fit waits.

## Saws in two incidents

On the first generator's `offpeak` 9006, four of nine split saws had started 110 to 145 m from a running one. Their first line joined
its incident, at under 4 sigmas, and a sharper line left it. Still runs within 30 s of each other are now two at 80 m and 2.4 sigmas.
An incident also keeps a place in each frame, since an old line that was read again could hide the newer frame's.

These are the recorded lines of `offpeak` 1 to 8, 8002, 9004 and 9006, all tuning seeds.

| Rule | Saws split, of 600 | Pairs merged: 50-100 m; farther |
|---|---|---|
| Before | 54 | 7; 14 |
| **Both rules** | 45 | 8; 11 |
| And a run joins another frame's incident that the same arrays heard | 43 | 8; 11 |

The last was dropped. It gained little, and sometimes chose the neighbour.

## What is still wrong

- **A saw that runs while frames merge** gets a second incident, unless its lines in both frames share reports. That is about half of
  the splits on `offpeak` 3, 4 and 9004, and `offpeak` 4 has 1.4% twins. Carrying incidents' places through the frames' transform is the thing to try.
- **Several saws within about 130 m** are one run, whose lines have no majority. `offpeak` 9006 has a group of four and a pair, and its
  ghosts moved between 0.4% and 0.8% with each change of the locator.
