# One measurement model, and flat arrays

**Problem.** Locating, resection and the solve each predicted times and directions in their own way: about the frame's vertical at the prediction, as
two arctangents, and about the array's top at the report. None knew that most cheap arrays are flat. On tuning seeds, 0.3.0 missed 10-26% of untied ellipses
in hills, and 39-81% in mountains. Arrays that send z = 0 also gave 1.5-3% ghosts.

## The model

`model/measurement.py` takes the solve's form, because its slopes are exact at any error and its axes are the array's own, which is where a flat array's
blindness lies. Each kind of array is one line: a folded report is reflected to the predicted side, and for an azimuth the prediction is projected into the array's plane.
The functions are forced inline, so a caller pays only for the slopes that it uses. In crowded camps (seeds 16 to 19) the locator took 31, 27, 40 and 25 µs a report before,
and 25, 26, 41 and 27 after, on a busy machine. Twins were 0.97, 1.04, 1.21 and 1.13% before, and 1.02, 1.18, 1.33 and 1.02% after.

**Not unified: late onsets.** The solve fits a law in the square of range, the locator has a table by range, and resection has only its tails. The tracker's speeds
take up the difference. One law would move every site's scale by some hundredths of a per cent, and was not tried.

**A folded elevation.** Weighing both signs by likelihood is exact if the noise is known. If it is overstated, the residual becomes a prior that the ground is
level, once for every report. So the nearer sign is taken, and the weight falls to zero at the array's plane, where a real flat array knows nothing anyway.

**Learning the kind.** At first an array was called folded after 20 reports of one sign. The few at a site's rim with fewer were linked as full, and bent one first map by 56 m.
Now four will do: a full array that is wrongly called folded loses almost nothing.

## Heights where every array is flat

Reflecting the ground, with every array's lean, changes no report. So level is a saddle. Cells are the arrays' median error of shape, in metres, untied; seeds are below 100.

| Design | Hills | Mountains, three seeds | Mountains with eight ties: error, semi-major |
|---|---|---|---|
| 0.3.0 | 2-12 | 15, 37, 20 | 20-65, 33-73; 34-65% miss |
| Stay level, and allow for it (the commit "Put sounds on a plane through their arrays...") | 1-3 | 15, 21, 21 | 20-49, 84-108 |
| Push off the saddle with a 20 m wave, and descend | 1-3 | 23, 37, 9 | not run |
| **Lift to three components, then squeeze to one** | 1-3 | 3, 4, 8 | 6-10, 29-35 |

- **Wrong guess: the solver finds the relief by itself.** The first results looked so. Then three weights on the ground gave the same digits: every height was exactly zero.
- **Wrong guess: residuals tell how steep it is.** The timing error at 500 m was 1.2-1.7 m on gentle ground and 1.5-2.3 m in mountains. The map bends until it fits.
- A descent turns some hills up and some down, and the walls between them do not move. With several components a hill can turn over by degrees.
  The relaxation is not tight: the spare components fit noise, and end with as much power as the real one. Keeping the strongest at once was erratic. Raising the price of the others in four stages is not.
- Offline, on single solves, the lift looked too weak to be worth its 180 lines, and we nearly dropped it. In the loop it is tried afresh at each solve and the better fit is kept, and that made the difference.
- It costs time only in such frames: 150 flat arrays replay in about 27 CPU-s, against 17.

**Which way up** no sound can tell. Thermometers can, as the air cools with height. Latitude and longitude do not depend on it. An untied map that is upside down lies askew on the
true ground by twice the site's overall slope, which moved one seed's hills by 35 m, so that is in the ellipse.

**A hillside** under flat arrays is mapped as level, and is 6% too long down a 20° slope. No small tilt shortens a level map, so the ties' fit starts from the squeeze that they show.
On two seeds the error fell from 55 and 44 m to 8 and 10 m.

**The allowance** cannot be keyed to the slopes that were found, since noise in the heights makes gentle ground look steep. So it is fixed where there are no ties, and ties measure it:
their misses are weighed against every size from 1 to 35 m, and the 90% point is used. The price is a semi-major of about 37 m untied on gentle ground, for errors of 3 m.
