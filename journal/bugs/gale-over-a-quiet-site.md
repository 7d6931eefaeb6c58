# Ellipses of a quiet site missed throughout a gale

- **Found by:** `bench.quiet_conditions`, condition `wind`, seeds 3001 and 3002.
- **How it showed:** After a week, 22% and 16% of those worlds' ellipses missed, and 5.7% over four seeds.
- **Cause:** The wind and its sigma were the mean and spread of the last 60 sounds, which is a week. That gave 1.6 ± 1.5 m/s while it blew at 8 to 14 m/s. So narrow a prior also bent the map to suit each sound.
- **Fix:** `tied/wind.py` foretells the wind from the sounds of the last two days, and weighs three strengths of it. A sound's own wind has a prior with heavy tails.
  Those four seeds now miss 3.7%, and eight new ones 3.0% against 3.6%. In eight fair worlds the median semi-major is 13.6 m and 0.6% miss, both as before.
- **Open:** One sound shows its wind only to about 3 m/s, so a gale's first two or three shots can still miss by a few metres. Seed 3001 has 13 shots in winds of up to 17 m/s, and three miss.
- **Test:** `tests/calibrate/test_tied_wind.py`.
- **New sites.** Seeds 3200 to 3203 missed 9.3% with no calm days, all by under 10 m, where the wind had changed by up to 15 m/s and its sigma was about 2 m/s. Twenty other seeds miss 2.5%.
  A sound's fit overstates the variance of its wind about twice, so a gale is believed late.
- **Tried and left out.** Taking each sound's wind as 2.5 times as precise, with shares of 0.7, 0.2 and 0.1 for the strengths. Seeds 3200 to 3209, which it was tuned on, went from 5.3% to 2.3%,
  but eight new ones only from 2.7% to 2.2%. Fair weather grew by 1 to 3%, and windy weeks that had no misses grew from 14.2 to 16.7 m.
- **Closed** by [an allowance that sounds do not lower](../young-maps.md#wind).
