# Bursts of automatic fire got no position on a new site

- **Found by:** An independent test of quiet sites (by a model). Release 0.6.0 has it too.
- **How it showed:** At 600 rounds a minute, 14 of 22 bursts stayed `delayed`, and right maps were degraded. At 850 a minute, all ten did.
- **Cause:** On times alone, a track is born only once about six arrays have reported. By then the nearest have reported many rounds. Each counted as a stray, so the burst passed for a downpour, and no track had the odds to be born.
- **Wrong guess:** That the rule against mixing a volley's shots withheld the lines. No track ever reached that rule.
- **Fix:** On a quiet site, a report that is called a shot, comes from near the horizon, and follows one like it within 0.35 s at a gap that another report has just had, is not counted as a stray. Of those bursts, 19 of 22 and all ten are now located, with no miss.
- **Options that lost:** With no shared gap, thunder that detectors called shots raised two false alerts in seven storms. With no limit on the elevation it raised one. Asking for two shared gaps lost a fifth of the bursts.
- **Open:** The other three bursts still degrade their region. Clocks that are as vague as the gaps cannot sort the rounds. A burst of ten gives about four events, most with semi-majors near 280 m. That of its first round is usually 50 to 90 m.
- **Test:** `tests/locate/test_rapid_fire.py`.
