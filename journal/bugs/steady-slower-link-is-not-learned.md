# A link that has always been slower is not learned

- **Found by:** The controls of [the fix for deaf volleys](deaf-volley-is-merged.md). It is open.
- **How it showed:** Half of a quiet site's arrays were always 0.8 to 2 s slower. In twelve worlds, 168 shots needed 219 merges of copies, the median semi-major was 35 m, and 62 lines lay outside their bounds on time.
- **Cause:** Each half locates its own copy of a shot. The map learns from only one of them, so no sighting ever shows the lag between the halves.
- **Tried:** The later copy's reports were made sightings of the earlier. Those worlds then had 95 merges, 18 m, and 14 lines outside their bounds, but four last lines missed where none had.
  In twelve such worlds of `bench.quiet_conditions`, those misses rose from 7 to 16, and twins went from 23 to 21. Lags are chosen for one station at a time, so the half is probably torn for a while. It was left out.
- **Test:** `test_sounds_show_a_link_that_has_always_been_slower`, which is expected to fail.
