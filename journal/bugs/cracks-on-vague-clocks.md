# On vague clocks a rifle's cracks pulled its fix aside, or made a second event

- **Found by** `bench.quiet_conditions`, and independent tests of quiet sites (by models).
- **How it showed.** In eight new tied worlds, 6.4% of the ellipses missed under `rifles`, and 5.3% under `dropped-blasts`. One world missed 39%.
- **Cause.** A bullet was traced only from loose reports of arrays with headings. With clocks a tenth of a second vague, its cracks joined the fix
  as blasts, or fitted a bang of their own. The calibrator then learned headings and clocks from them, so that later shots missed too.
- **Fix.** `locate/sources/flights.py` tries a bullet at 16 headings, sorts each array's reports into crack and blast, and fits the shot to all of them.
  A likely flight widens the ellipse to hold its muzzle. A sure one takes the cracks out of the fix, and denies a line to a track that is made of them.
  It runs where sounds are few, or where a shot breaks a silence on vague clocks.
- **Result.** On those worlds, which served for tuning, 3.4% and 1.7% missed, with the same recall and median ellipses of 24 and 26 m, against 25 and 26 m.
  On a hand-made site with long flights, misses fell from over 50% to under 5%. Eight worlds of `mountains` had 6 misses against 5, and of `flat` none.
- **New seeds.** In six fresh worlds of each, with other fixes of that day, misses fell from 2.6 to 0.4% and from 3.2 to 2.2%. Of 209 shots, 208 were located, against 206.
  One volley gave a ghost that was retracted, and one of its shots ended with no line.
- **Wrong guess.** That the live locator and the backfill were enough. Almost nothing changed until the calibrator's own batches sought the flight too.
- **Open.** Cracks from near the edge of the cone, at arrays with no heading that drop the blast, cannot be told by their times. A first shot can still teach them to the map.
- **Tests.** `tests/locate/test_flights.py`, and `dropped-blasts` in `tests/site/test_quiet_faults.py`.
