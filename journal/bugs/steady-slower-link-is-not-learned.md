# A link that has always been slower was not learned

- **Found by:** The controls of [the fix for deaf volleys](deaf-volley-is-merged.md).
- **How it showed:** Half of a quiet site's arrays were always 0.8 to 2 s slower. In twelve worlds, 168 shots needed 219 merges of copies, the median semi-major was 35 m, and 62 lines lay outside their bounds on time.
- **Cause:** Each half locates its own copy of a shot. The map learns from only one of them, so no sighting ever shows the lag between the halves.
- **Tried first:** The later copy's reports were made sightings of the earlier. Those worlds then had 95 merges, 18 m, and 14 lines outside their bounds, but four last lines missed where none had.
  In twelve such worlds of `bench.quiet_conditions`, those misses rose from 7 to 16, and twins went from 23 to 21. Lags are chosen for one station at a time, so the half is probably torn for a while. It was left out.
- **Fix:** `tied/slow_links.py` keeps the onsets of the last 40 sounds, whichever copy took them. If sounds from two spots split the same arrays by the same gap of 0.6 to 4 s, that gap becomes the later group's `link_s`, all at once.
  Each later sound sorts more arrays, and one that has heard nothing follows its neighbours. Site time stays that of the fast link. Two sounds in which the groups agree take the delay back, since a link can recover unseen in a reboot.
- **What went wrong on the way:** An array that was only ever in the other copy has no sighting, and so was guessed to be like its fast neighbours. And a recovery must leave the earlier boots as they were, or the lags learn the gap again from their sightings.
- **Test:** The three tests of a link that was always slower, in `tests/calibrate/test_tied_clocks.py`.

These worlds have 42 tied arrays, plain physics and 20 shots each. The figures are from before the fix and after it. Every shot was located in both.
Rows with a star were measured before the guess from neighbours and the recovery were added.

| Slower by 0.8 to 2 s | Shots | Merges | Twins | Misses | Semi-major | Last lines outside their bounds |
|---|---|---|---|---|---|---|
| The eastern half | 160 | 113, 15 | 2, 0 | 1, 1 | 23, 15 m | 43, 6 |
| A random half | 160 | 253, 17 | 1, 0 | 2, 1 | 28, 15 m | 59, 0 |
| That, until a power cut | 80 | 176, 44 | 0, 0 | 0, 0 | 25, 15 m | 19, 0 |
| That, with no directions* | 120 | 136, 12 | 3, 0 | 0, 0 | 37, 22 m | 30, 0 |
| That, and two clocks in five step* | 120 | 232, 38 | 14, 1 | 0, 0 | 26, 16 m | 34, 0 |
| A random fifth* | 120 | 41, 6 | 7, 0 | 0, 0 | 16, 14 m | 13, 0 |
| Three links* | 120 | 45, 16 | 3, 0 | 2, 1 | 17, 16 m | 12, 12 |

Worlds with deaf volleys, with steps alone, or with delays spread evenly over a second scored exactly as before. No link was found in 36 worlds of twelve conditions of `bench.quiet_conditions`, which included rifles, retriggers and slow radios. CPU time is the same.

## What is left

- Until two sounds have been shared, one that only the slow arrays heard is dated late, beyond its bounds. Its reports are just those of a later shot on a fast link, so only stated ages could show it. Not all such lines are revised afterwards.
- [Any number of links](../a-delay-for-each-link.md) is now learned, but no delay of over 4 s.
