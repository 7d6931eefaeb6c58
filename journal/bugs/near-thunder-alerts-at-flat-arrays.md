# Near thunder alerts as a gunshot at flat arrays

This bug is open.

- **Found by:** An independent test of [the rule for a sound's kind](../deciding-a-sounds-kind.md) (by a model).
- **How it shows:** Simulated claps came from points 100 to 500 m above the site, and every array called them `other`. At arrays that send z = 0, 8 of 10 alerted as gunshots, with no caution.
  At arrays with elevations 2 of 10 did, and with release 0.8.0 none did. The rendered storm of `bench.audio.alerts`, with its elevations removed, gave 3 alerts for 28 claps, and each said that it may be thunder.
- **Cause:** A loud bang whose levels fall with the range is called a gunshot, and only its elevations can show that it was in the air.
- **What was considered:** The fitted height does not tell them apart on a quiet site with flat arrays. Shots on the ground were fitted at -96 to 128 m, and claps from 119 to 265 m up at -14 to 38 m in four of 16 cases.
  Refusing the rule to such arrays would again lose the loud shots that detectors call `other`, which is worse. A caution on each of their shots would bring back [thunder on clear days](clear-day-alerts-say-thunder.md).
- **Test:** `test_nor_does_a_clap_over_arrays_that_give_no_elevations` in `tests/site/test_kinds.py` is expected to fail.
