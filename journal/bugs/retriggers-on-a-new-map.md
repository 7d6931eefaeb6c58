# Detectors that fire twice doubled most shots of a new tied site (partly fixed)

- **Found by** `bench.quiet_conditions`.
- **How it showed.** Eight worlds of `retriggers` had 294 events for 187 shots.
- **Cause.** An array needs ten chains to learn its gap, which takes weeks on a quiet site.
- **Fix.** `locate/sources/tails.py` judges each pair of tracks by itself. Two shots have one gap at every array, or one that varies smoothly with the bearing.
  A track at the same place whose gaps are only roughly alike gets no line. Reports that are as loud as the first are never taken for retriggers.
- **Result.** Those worlds have 228 events, and a median ellipse of 26 m against 31 m. As many shots are located, but the one that is not, in a volley, has lost its `delayed` line.
- **New seeds.** Six fresh worlds have 149 events for 106 shots, against 182. Five shots of one world get no line, as before.
- **A regression, mended.** The first version left 209 events, but an independent test of it (by a model) lost real second shots: 9 of 38 from a second gun among echoes,
  and 22 of 38 where onsets were vague by 20 ms. Gaps are now measured from the shot's own reports, a second gun may have any number of strangers,
  and rough onsets are allowed for unless the later reports are fainter or far fewer. That test now loses none.
- **A second regression, mended.** A second gun that was 5 dB fainter, and that five to seven arrays heard, passed for retriggers by log odds of 0.2 to 1.4. Unless the later reports are 8 dB fainter,
  retriggers must now beat a second gun by log odds of 2. Two worlds of that test lose 1 shot where they lost 4, as commit e31821f5 does. Three worlds of retriggers 6 dB fainter double 4 of 81 shots, where they doubled 3.
- **Why the rest stay doubled.** Five new worlds of the bench have 51 events for 38 shots. In each of six doubles that were traced, the gaps fitted a second shot about as well as retriggers: within 3 in log odds.
  One pair of tracks cannot say more. The same gap on separate occasions could, but it would have to be pooled over arrays and kept in the calibration, since most doubles come from a second look that remembers nothing.
- **Open.** With no levels, retriggers at most arrays whose gaps scatter by 30 to 50 ms look like a second shot at rough detectors, so both stand.
  A clearly fainter second gun at such rough detectors can still pass for retriggers. Volleys with retriggers still mix.
- **Tests.** `tests/locate/test_tails.py`, and an expected failure in `tests/site/test_quiet_faults.py`.

**Since.** A second event whose gaps are rough says `may_repeat`, and the test counts the unmarked ones. See [what else a line may be](../what-else-a-line-may-be.md).
