# Ties from before and after a whole site was moved were averaged

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** All 30 arrays of a tied site were carried 50 m east. The crew took the eight ties again, with their times, and kept the old ones. 96 to 100% of later ellipses missed.
- **Cause:** No sound shows such a move, so the frame has the new places on top of the old. One fit took all 16 ties, and either averaged them or set the new ones aside.
- **Fix:** `georeference/eras.py` seeks dates across which the ties' distances fit the map badly, and fits each side alone. The sides stay apart only if they differ by a sure shift and no turn.
  A placement follows the ties of its own era. One that stood through two follows the later, and its ellipse covers the earlier. Restating moves a sound with the placements that stood at its time.

| Through `replay`: misses of the last sounds; median semi-major | Before | After |
|---|---|---|
| Moved and rebooted, seeds 1 to 3 | 512 of 520; 21-28 m | 0 of 520; 15-16 m |
| Moved, with the same headings and no reboot | 166 of 169; 30 m | 0 of 169; 62 m |
| Not moved: eight ties, the same retaken, retaken 5 m aside, one tie 100 m out | 0 of 169; 5-7 m | the same |

On a live node of 20 arrays, the new ties took the history since the move from 148 misses in 148 to 2, and left the 174 earlier sounds where they were.

- **Cost:** Every sound is still located. [Four ties](few-new-ties-outvote-many.md) in a row that are all wrong by the same shift look like a move.
  If each day's fixes share an error of 3 m on each axis, the ties' part of an ellipse grows from 4.3 to 5.8 m on average, at worst 16 m. On 30 arrays, dated ties take 10 to 50 ms more an epoch.
- **Wrong guess:** Comparing every two ties, which took 4 s for 4,000. A sample finds the date as well.
- **Since then:** Ellipses [allow for such a move](rehung-on-nearby-trees.md) until new ties come, those must be [marked as moved](few-new-ties-outvote-many.md), and a [restart](restart-undoes-eras.md) keeps the eras.
- **Test:** `tests/calibrate/test_eras.py`.
