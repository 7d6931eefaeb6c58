# Bursts of automatic fire got no position on a new site

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 has it too.
- **How it showed:** At 600 rounds a minute, 14 of 22 bursts stayed `delayed`, and right maps were degraded. At 850 a minute, all ten did.
- **Cause:** On times alone, a track is born only once about six arrays have reported. By then the nearest have reported many rounds. Each counted as a stray, so the burst passed for a downpour, and no track had the odds to be born.
- **Wrong guess:** That the rule against mixing a volley's shots withheld the lines. No track ever reached that rule.
- **Fix:** On a quiet site, a report that is called a shot, comes from near the horizon, and follows one like it within 0.35 s at a gap that another report has just had, is not counted as a stray. Of those bursts, 19 of 22 and all ten are now located, with no miss.
- **Options that lost:** With no shared gap, thunder that detectors called shots raised two false alerts in seven storms. With no limit on the elevation it raised one. Asking for two shared gaps lost a fifth of the bursts.
- **Test:** `tests/locate/test_rapid_fire.py`.

## Rounds that were mixed

Three of those bursts still degraded their region, and a burst of ten gave about four events, most with semi-majors near 280 m.

- **Cause:** A volley's shots are told apart by their gaps, but all rounds have the same gap. So tracks mixed rounds, and were rightly widened.
  The search also took its partners nearest first, so the many rounds of one or two arrays filled the list and no track was born.
- **Fix:** Where three or more reports follow each other quickly from one direction, each is timed from the first (`note_rounds` in `locate/associate/volleys.py`).
  That time takes the place of the gap, and the search passes over partners with another.
- **Result:** These are six new worlds of an independent test's generator, at 400, 600 and 850 rounds a minute, with 3 to 14 rounds a burst.

| | Before | After |
|---|---|---|
| Rounds located, of 654 | 456 | 548 |
| Rounds with two events | 31 | 3 |
| Ellipses that miss | 8 | 0 |
| Bursts with only a `delayed` line, of about 80 | 4 | 3 |
| Median error of each world | 7 to 18 m | 6 to 12 m |
| Median semi-major of each world | 33 to 271 m | 57 to 176 m |

- **Cost:** The median ellipse grew in three of the six worlds, and shrank in the others. Why it grew was not traced. Fair weather, rifles, retriggers, two guns and thunder score as before.
- **Options that lost:** The timing alone, without the choice of partners, left more of the fastest bursts unlocated: 13 against 9 in two worlds. With it there were none. Never counting such rounds as strays gained nothing more.
- **Open:** The later rounds of a long burst can get no event before the arrays have headings. An array that missed the first round is timed one round out. One world was still degraded.
- **A regression:** This fix [doubled quick fire](quick-fire-is-doubled.md) until it allowed for arrays that miss rounds.

## Bursts that were lost whole, and rounds that stood twice

With the locator alone, 15 of 280 bursts of ten rounds at 600 a minute did not get ten events. Three got none, and eight got up to 13.

- **Causes:** A gap counted only from 0.1 s, which is that very cadence. So half of the second rounds passed for strays, and a few such make a surge on a quiet site. They also passed for first rounds.
  And a report that was two or more rounds short of its track cost nothing, so a track 50 to 130 m out could take from each array whichever round fitted there.
- **Fix:** Gaps from 0.05 s count once a third report or another array bears them out. A short report has odds of 0.2 where rounds are under 0.15 s apart (`locate/associate/volleys.py`).

| Change | Bursts with a wrong count, at 600 a minute | Spare events in 1,000 shots at gaps of 0.13 to 0.22 s |
|---|---|---|
| None | 9 of 200 | 4 |
| The short gaps alone | 14 of 200, of which none is lost whole | |
| With odds of 0.2 at any cadence | 1 of 200 | 8 |
| With odds of 0.1, and of 4 for the same round | 2 of 200 | 39 |
| The same, and timing an array from the round that holds its first report | 1 of 120 | |
| With odds of 0.4 | 1 of 120 | 6 |
| With odds of 0.2 under 0.15 s, which is kept | 0 of 120 | 4 |

Whole new sites gained nothing. On eight `burst` worlds of `bench.hard_shots`, 1,080 of 1,233 rounds are located either way, and those with no line of their own went from 27 to 31.
Of those, 15 are in bursts with as many events as rounds, and 10 beside a `delayed` line. The other 6 had four to seven hearers. Thunder, retriggers and rifles score as before.
