# A survey with half its names slipped a row put sounds hundreds of metres out

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** 11 to 16% of ellipses missed, by up to 550 m, while nearly every array stayed `calibrated`.
- **Cause:** An array is checked by the sounds located near its tie. Among slipped rows those are few, and are just the ones that happen to fit the wrong places.
  The map from sounds could take over only by locating twice as much as the survey's, and arrays with no directions make no such map.
- **Fix:** When five arrays match little, `tied/slips.py` matches the last 600 reports again with the names one row up and one row down. A run of rows that then matches four times as much is set aside.
  Unmatched reports alone would not do, since rain and saws leave as many. An array that a survey sets aside is also owed a second look at its earlier reports.
  Without that, ten shots of 145 were lost which had been found before.

| Through `replay`, half slipped | Before | After |
|---|---|---|
| 42 arrays with no directions, 3 seeds: located of 435; misses; misses after 60 s | 243; 22; 7 | 275; 11; 0 |
| The same with directions: located; misses among those with a latitude | 366; 17 of 187 | 435; 0 of 51 |
| A grove with no directions, 2 seeds: recall; final misses; semi-major | 47-59%; 10-14%; 28-33 m | 49-62%; 5-7%; 34-36 m |

- **Cost:** With directions, the map from sounds takes over untied, so sounds have no latitude until the survey is put right. Right surveys, also in rain, birdsong and among saws, lost no array, and
  their recall stayed within 1.5 points. Trials grow rarer while they find nothing, but in the first 150 s of rain or birdsong a replay took up to a third more CPU.
- **Second fix:** `tied/neighbours.py` finds a slip by which arrays report together, in any order of rows, and the events that rest on its rows are revised or retracted.
  On three groves with no directions and half the rows slipped, 28 to 30 of the 30 rows are set aside, where 0 to 2 were, and final misses fell from 9-12% to 2-3%. See [trusting-ties.md](../trusting-ties.md).
  It could miss the run's end row, on which five events then rested in `tests/site/test_wrong_ties.py`. The next row now goes too, if none of its reports match.
- **The first sounds:** A line says `unconfirmed` while most of its arrays are untested. `locate/fit/misplaced.py` also widens its ellipse to earshot if its reports misfit the layout.
  The mean misfit of a sound's hearers was 0.24 (90% under 0.43) on 16 right `forest` worlds, and 0.45 (75% over 0.38) on six with every row slipped in order of place. The widening comes in from 0.36 to 0.5.
- **Tried and removed:** The calibrator summed the misfits of the 16 nearest ties, and widened the map there. A slip in order of place is nearly a shift of the whole layout, so most sightings fit:
  the sum reached 0 to 5 nats on slipped worlds, and up to 2 on right ones. With both mechanisms, misses on the six slipped worlds were 25 of 81 lines. The widening's own share was not measured.
- **Third fix:** With every row slipped, a quiet site's map could settle one spot along for good, about 260 m out with ellipses of 15 m. It kept the ties that happened to fit there.
  `tied/tie_doubts.py` now covers a shift that would put the other arrays on ties, or one spacing once most ties are set aside. In three worlds that began at the 10th to 13th shot.
- **Not built:** Widening every site's lines until the layout is proven would cover a slip. But the first two or three shots of every right site would then have ellipses of 600 m.
- **Open:** The slip shows only after ten or more sounds, which is a day or two in a quiet forest. Until then its lines are marked, but a third or more of their ellipses miss.
- **Tests:** `tests/calibrate/test_slips.py`, where that of the first sounds is expected to fail, `tests/calibrate/test_untested_ties.py` and `tests/site/test_wrong_ties.py`.
- **Fourth fix:** On a quiet site, arrays are [matched with ties](../matching-arrays-with-ties.md) after one to three shots, and earlier events are located again. Final misses fell from 38 of 192 to none. First lines before that can still miss.
