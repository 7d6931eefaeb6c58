# Ellipses of a rehung site left out how far its arrays had been carried

- **Found by** an independent test of the answers (by a model). It is what remained once the map no longer swung (`rehung-on-nearby-trees.md`).
- **How it showed.** All 30 tied arrays were rebooted and rehung on nearby trees. With moves of 15 m on each axis, one world in five had 89 misses in 198. With 8 m it had 86 in 202.
- **Causes.** The maps from before and after share no sound, and are laid together as if the moves cancelled out. In that world their mean was 7 m, which the ties' error did not include.
  And an array that had turned got a new placement with its old position and sigma, half a metre, until the next solve.
- **Fix.** `georeference/carrying.py` finds each time that lies in the gaps of most arrays. It adds the error of the mean move, turn and stretch to the side that lacks the ties.
  A turned array's position has a sigma of at least 6 m until it is solved (`state/rehanging.py`). Both only widen.

| Misses of the last 200 sounds; median semi-major | 15 m, seed 2 | 8 m, seed 2, 400 sounds | 8 m, seed 12, 400 sounds | Same trees |
|---|---|---|---|---|
| Before | 89; 11 m | 86 | not run | not run |
| The mean move, with the scatter from the median move | 20; 15 m | 74; 8 m | not run | 0; 7 m |
| The mean move, with the scatter from a clipped mean square | 0; 17 m | 66; 8 m | 20; 10 m | not run |
| That, and the 6 m | 0; 22 m | 18; 12 m | 6; 12 m | 0; 7 m |

- **Cost.** Until the next solve, a site that went back on the same trees has ellipses of 13 m, where 7 m would do. One on other trees keeps 16 to 22 m until it is tied again.
- **Wrong guess.** That the mean move was all of it. Before the solve the new placements are copies of the old, so their scatter was zero.
- **Moves that are all one way** leave no scatter, so they have [an allowance of their own](rehung-on-nearby-trees.md), which raises both costs to about 55 m.
- **Tests.** `tests/calibrate/test_carrying.py`.
