# Near thunder alerted as a gunshot at flat arrays (mostly fixed)

- **Found by:** An independent test of [the rule for a sound's kind](../deciding-a-sounds-kind.md) (by a model).
- **How it showed:** Simulated claps came from points 100 to 500 m above the site, and every array called them `other`. At arrays that send z = 0, 8 of 10 alerted as gunshots, with no caution.
  At arrays with elevations 2 of 10 did, and with release 0.8.0 none did.
- **Cause:** A loud bang whose levels fall with the range is called a gunshot, and only its elevations could show that it was in the air.
- **Fix:** Its onsets show that too, since the nearest arrays hear a bang aloft late. `locate/fit/aloft.py` asks that before a bang is promoted. One that was aloft stays `other`, and may be thunder.
  Over flat arrays 49 of 64 claps had alerted, 48 with no caution. Now 9 of 96 do, 8 with no caution. With elevations those figures were 8 and 8 of 64, and are 1 and 0 of 96.
  The figures before are of two seeds, and those after of three, of which two are new. All 117 shots of the final real clips still alert, with elevations and without.
  All 192 loud shots of those worlds still alert with no caution, though no array called any a gunshot.
- **Cost:** The fit takes 5 to 9 µs for 20 reports, and is made only when a loud bang with `other` labels is about to be promoted. A shot from a tower or a lone crag, far above all its near arrays, needs `gunshot` labels.
- **Left:** A clap under about 150 m up is late by too little, above all if its fix has left the nearest arrays out. Thunder from beyond the arrays has no near hearer, and thunder that most arrays call a shot is not asked.
  The storm of real clips (`bench.audio.alerts --thunder --flat`) has mostly such thunder, and hardly changed. Of 54 claps a minute apart, 7 alert for 8, all with the caution. Played 700 s apart, 4 still alert, 3 with none.
  The script that found the bug allows one alert in 16 claps, and still gets two. Both claps were 120 m up, and both alerts say that they may be thunder.
- **Tests:** `test_nor_does_a_clap_over_arrays_that_give_no_elevations` in `tests/site/test_kinds.py`, whose last case is expected to fail, and the two after it.
