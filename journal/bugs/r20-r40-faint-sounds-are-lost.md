# Faint sounds are lost in rain and on islands (partly open)

- **Found by** the project's own runs of scenarios.
- **How it showed.** The second generator's `rain` 8001 to 8014 now recalls 91.9% or more, and `mountains` 8001 to 8005 and
  `saws` 1400 to 1403 pass on both generators. But its `mixed` 1002 and 1003 recall 89.5% and 88.5% in rain, where 90% is
  promised. Its `islands` 8001, 8003 and 8005 recall 97.9 to 98.8%, where 99% is, and its `mixed` 8002 never finishes its
  cold start.
- **Cause.** Most of the lost sounds have three or four reports. On `islands` 8001 and 8003, 26 of 53 and 64 of 90
  were heard by an array that has no place yet, and `mixed` 1002 ends with 49 such arrays. The rest are lost on the true map
  too: faint, from one side, and with directions 10 to 40° out.
- **Fix.** None. On the true map we lowered every threshold, to publish at log odds of 0.5 and stand at -1. Lost sounds went
  from 22 to 21 and from 28 to 26 on the islands, while ghosts went from 16 to 34 and from 7 to 13. In rain they went from 52
  to 47 and from 63 to 54, with 17 ghosts for 12. So the evidence is lacking, and a lower bar buys wrong answers. [The
  weather](../weather.md) has the earlier attempts.
- **Since then.** [The guard against aircraft](r10-aircraft-on-the-ground.md) no longer holds back sounds for their parallel
  rays. On the true map, twelve small `islands` worlds all recall over 99.1%. The whole service recalls 98.95% on 8001.
  `mixed` 8002 is three islands that no sound joins, each calibrated by 283 s, and a cold start is counted to one frame.
  The 49 arrays of `mixed` 1002 are those whose clocks stepped together in rain.
- **Test.** In `tests/locate/test_shortfalls.py`:
  `test_nine_sounds_in_ten_are_found_in_rain_among_other_troubles`, which is expected to fail, and
  `test_99_sounds_in_100_are_found_on_a_site_of_islands`.

[A second search of the leftovers](r39-crowd.md#a-second-search-of-the-leftovers) found 5 of 112 lost sounds for 4 ghosts, or 23 for 195.
[Holding weak lines](chance-triples.md#holding-weak-lines-of-three-reports) cuts the ghosts of islands, but breaks the promised wait.

**Rain is already marked.** On `rain` 8108 and the second generator's 8208, 885 sounds were made while their region was not `healthy`, and 2 to 3% were lost.
None was lost of the 106 that were made in rain while it said `healthy`. On islands, a region that loses 1 to 2% still says `healthy`.
