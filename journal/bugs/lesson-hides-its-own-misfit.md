# A first shot among swapped arrays got a narrow ellipse once the map had learned from it

- **Found by** `bench.quiet_conditions`, condition `swapped` with no calm days, seeds 5100 and 5102.
- **How it showed.** The first line of such a shot was rightly 850 m wide, since its times misfitted. Some 20 s later it was revised to 85 to 250 m, and was 320 to 410 m out.
- **Cause.** The lesson gave each hearer the lag that suited that sound, which then fitted well. [Matching](../matching-arrays-with-ties.md) saw that another layout
  fitted 5 to 18 nats better, but it gives no verdict on one burst.
- **Fix.** Until a match follows, ellipses round that sound's hearers reach to where the other layout puts it (`tied/misfits.py`). That fades as they hear three spots.
- **Result.** With the [fix for a crew's route](crews-route-passes-for-two-row-slip.md), seeds 5100 to 5107 went from 25 misses of 389 to 4 of 384, and from 22.9 to 24.1 m.
- **What lost.** Doubting every first sound whose times scattered by over 60 ms, whatever other layouts said. `far-rim` then missed 33 lines against 34, and `slow-radio` went from 28 to 37 m.
- **A fault of that fix.** An independent test of it (by a model) hung arrays on an even grid, where a whole order one step along is only the map shifted. That won by 3 to 5 nats by chance,
  and 9 of 26 ellipses were over 100 m. Where the map's own fit is sharp, a doubt now needs 6 nats, which leaves 1. Asking that of every fit broke `test_ellipses_hold[swapped-2]`. That limit was chosen on those two worlds and three swapped ones, whose score did not change.
- **Open.** A restart forgets the doubt of all but the newest burst. A first line that fits the wrong layout well can still miss.
- **Test.** `test_one_shot_that_fits_slipped_names_better_leaves_its_hearers_in_doubt`, in `tests/calibrate/test_tie_matching.py`.
