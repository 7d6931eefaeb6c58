# Quick fire is doubled

- **Found by:** An independent test of the latest fixes (by a model). It was a regression from [timing rounds from their burst's first](automatic-fire-drowns-itself.md).
- **How it showed:** On a quiet site, in volleys with gaps of 0.20 to 0.24 s, 26 of 293 shots ended as two events. Before, 4 did.
- **Cause:** An array that missed a shot, or measured a gap just over 0.22 s, began its count again. The right track refused its reports, so such arrays made a second one.
  Each report also chose for itself between its gap and its time in the burst, so a track compared the one with the other.
- **Fix:** An array keeps its count through a pause of 1 s, whatever the first gap. A track chooses one measure for all its reports, by their majority.
  A time that is over 0.17 s too short neither bars a report nor widens the ellipse, since clocks tell such rounds apart (`locate/associate/volleys.py`).
- **Result:** The finder's first four worlds have no doubled shot among 147, and 145 are located. With the timing of rounds undone they had 2 doubled.
  One world each at 400, 600 and 850 rounds a minute locates 153, 88 and 82 of 158 rounds, against 146, 93 and 72 before this fix. Their median semi-majors fell from 143, 110 and 94 m to 62, 88 and 88 m.
  One world of retriggers and one of two quick guns score as before. On the locator alone, gaps of 0.1 to 0.4 s by hand and by machine show no gap at which the doubling returns.
- **Options that lost:** These were tried on the locator alone. Asking for a steady cadence failed, since onsets are too noisy for arrays to agree on it: 47 events too many or too few, against 25 with no fix and 18 with no timing of rounds.
  Counting gaps of up to 0.35 s as rounds moved the trouble to that gap.
- **Open:** One world with gaps near 0.15 s by hand doubled 3 of 79 shots and left 12 unlocated. Before rounds were timed it had 4 and 10.
  In the finder's generator, with 110 bursts a day, a machine's rounds are often unlocated: 99 of 148 at 0.1 s in each version, and 80 of 148 at 0.22 s, against 97 before this fix and 60 before rounds were timed. That was not traced.
- **Test:** `test_arrays_that_miss_some_quick_shots_make_no_second_events` in `tests/locate/test_rapid_fire.py`.

On the locator alone, with vague clocks, a burst of 30 rounds now takes 6.5 to 7 s of CPU time, against 2.8 to 3.7 s before either fix. One of 10 rounds takes under 1 s, as before.
