# A downpour in one district cost a chorus in another its faint shots

- **Found by** a reading of the documented limits.
- **How it showed.** On a hand-made site, 96% of the shots that three to five arrays heard were found in a chorus, and 68%
  once the other half of the site had a downpour. A site that had learned a downpour as its usual clutter was never marked
  `deafened`. Helicopters mark no well region on `sky` 8001 to 8020 any more: see [the sky](../sky.md).
- **Cause.** One tally held the looks of every surge, and the drops swamped the songs in it. The usual clutter had no bound.
- **Fix.** A surge of over 1.5 reports a second an array has its own tally, which gives 84%. Recall in three simulated rains
  is the same to half a point. The usual clutter counts as at most one report a second. Lighter rain then still shared the
  chorus's tally, and left 78%. A tally for each district would have too few reports to follow a change within seconds, and
  was not built.
- **Then.** An array's surge is also rain if few of its strays come from perches. At even odds that chance averages 0.43 in rain and 0.8 in a chorus. Judged by
  whole districts, with a limit of 0.45 or 0.5, it gave 84% and 90%, since districts straddle the rain's edge. Judged array by array at 0.58, the loss is under 3 points.
  Two worlds of `rain` and two of `dawn` keep their recall to 0.1 points.
- **Test.** `tests/locate/test_surges.py`: `test_a_downpour_in_one_district_costs_a_chorus_in_another_few_faint_shots`, and
  the next. `tests/site/test_deafness.py`:
  `test_a_site_that_has_learned_a_downpour_as_its_usual_clutter_is_deafened_all_the_same`.
