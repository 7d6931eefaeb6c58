# A misplaced first volley taught false lags

`bench.quiet_conditions` found it, in the unreleased joint fit (`flat`, seed 202). Five lines missed by 300 to 800 m, and
the median semi-major was 118 m.

**Cause.** With vague clocks and no headings, the seven shots of one volley were located at two places 350 m apart. The
map learned from the first shot at each place, and bent its lags to fit the false one.

**Fix.** A volley whose well-supported shots disagree on its place teaches nothing, unless headings helped to locate it
(`lessons.disputes_m`). Fixes beside its hearers cover that disagreement until they have two sightings. Of shots that agree,
the sharpest is kept. That world now has no miss in 47 lines, and a median of 29 m.

**Wrong guesses.** Keeping the sharpest shot was not enough: it was at the false place, and the world ended with a ghost and
45 m. Judging each shot by the hearers that it shared with the others let two of them through, and left five misses.

**Tried and removed.** The same cover after any sound that the locator had widened took `far-rim` from 29 misses to 27 on four
seeds. The calibrator's own association seldom widens those sounds.

With true clocks the rule is not used. There it left four events resting on slipped rows in `tests/site/test_wrong_ties.py`.

**Test.** `test_a_first_volley_on_flat_arrays_teaches_no_false_lags`.
