# Among few ties, a wrong one drew the map aside unseen (covered up to 60 m)

- **Found by** our own benchmarks, and known before.
- **How it showed.** With three ties, one of them 150 m out, one site in seven was tied and missed over 5%.
- **Cause.** Three ties leave two numbers to check them by. The fit turns and stretches to meet the wrong one, and the little misfit
  that is left widened the ellipse by much less than the map had moved.
- **Fix.** With three to five ties, the fit is repeated without each. How far that tie then misses gives the odds that it is wrong,
  from a prior of one in twenty and 40 m. The ellipse covers the other fit in proportion to those odds, and in full from one in five.
- **Second fix.** With fewer than four ties, the ellipse holds whichever one is 60 m out. Of 200 fresh sites with such a tie, those that miss went from 152 to 0 with
  two ties, and from 19 to 3 with three. Honest sites pay 104 m for 28 m, and 43 m for 22 m. [trusting-ties.md](../trusting-ties.md) has the table, and what is done for islands.
- **Third fix.** Four or five poor ties can agree by luck, so their misfit now widens the fit as Student's law has it. With four phones twice as bad as they claim,
  the sites of 400 that miss over 5% went from 32 to 16, and honest sites pay 19.3 m for 16.5 m. Covering a blunder among them instead left 12, but cost 25.4 m.
  `test_ellipses_hold_on_19_sites_of_20` shows it.
- **Tests.** `test_ellipses_cover_a_wrong_tie_that_is_not_set_aside` and `test_three_ties_cover_a_scale_that_is_three_per_cent_out`, in `tests/calibrate/test_georeference.py`.

The rest of this file is of the first fix. Cells are the sites of 200 fresh ones (seeds from 26000) that miss over 5%, and the median semi-major of the ties' part. Phones claim 8 m.

| Fault | Three ties: before | now | Four: before | now |
|---|---|---|---|---|
| none | 1, 20 m | 1, 22 m | 0, 16 m | 0, 16 m |
| one tie 30 m out | 49, 39 m | 35, 63 m | 25, 31 m | 10, 39 m |
| 60 m | 44, 75 m | 21, 122 m | 18, 27 m | 5, 38 m |
| 150 m; with three, 48 sites stay untied | 28, 110 m | 7, 188 m | 2, 20 m | 2, 22 m |
| all twice as bad as they claim | 43, 28 m | 33, 45 m | 22, 26 m | 20, 34 m |
| the scale 3% out | 5, 22 m | 5, 24 m | 0, 16 m | 0, 17 m |

**Cost.** With three honest ties, the widest twentieth of sites go from 35 to 57 m. Six ties or more are fitted as before.
On six tied `islands` worlds, whose frames share eight ties, the median semi-major grew by 2 m in one and by under 0.1 m in the rest, at the same misses and recall.

## What lost

- Half as wide again: 29 and 19 sites in place of 35 and 21, for ellipses a third longer.
- The same for eight ties: a tie 30 m out then failed 1 site in place of 5, but the widest twentieth of honest sites went from 12.5 to 13.7 m,
  where [15 m is promised](r63-tied-ellipses-over-15-m.md).

## What no fit can see

Two ties give four numbers, and a shift, a turn and a scale take them up. Move one across their line, and they are the honest ties of a site
that is turned. Two ties of a mirrored site are likewise those of a plain one. The same holds of three ties for an error that the turn
and the scale happen to absorb. The ties' file is then the same as an honest one, so only widening every such site covers it. One of two ties that is 150 m out still fails 88 sites of 200.
Two or three ties on flat arrays were not measured again.

Lines that rest on two ties, or on ties in a line, [say `unconfirmed`](../marking-what-may-be-wrong.md). `tests/site/test_unchecked_ties.py` tests that, and has the wrong place itself as an expected failure.

Covering a blunder of 150 m was tried, with a sigma of 50 m for 22 m. Of 100 sites with two ties, those that fail went from 45 to none, but honest ones went from 99 to 219 m,
and with a blunder of 300 m 20 failed either way. A sigma of 35 m gained nothing, at 154 m. It was left out. The case is an expected failure in `tests/calibrate/test_georeference.py`.
