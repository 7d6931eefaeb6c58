# A district's first map was shown while it was still bent

- **Found by** `bench.districts`, on an uneven park with 8,100 ties.
- **How it showed.** 241 arrays were `calibrated` while 50 to 180 m out, for 8.5 s.
- **Cause.** The district was linked early, as a thin C round quiet ground, and the linker's map was 300 to 750 m out. The second pass still moved it by over 100 m, and it was shown with sigmas that know nothing of that.
- **Fix.** A large map is linked later. One that its last pass has reshaped by over 30 m gets another pass before it is shown. The same world then had no array wrongly calibrated.
- **Small maps.** They had no such check at first, since bends of 55 and 150 m did no harm to 200 arrays. That was a wrong guess, because the real bend was larger. With bends of 400 and 750 m in twelve worlds, the first maps had 26 arrays over 25 m out, and median errors of up to 12.6 m. Every map of 100 arrays or more is now checked, which leaves 3 such arrays, and medians of up to 2.6 m. It costs a bent map about a second. Six unbent worlds did not change.
- **Not covered.** Ties that fail by the patch still do not hold a map back. One array of such a world can still be 100 m out for some seconds.
- **Test.** `test_a_new_map_that_its_last_pass_has_reshaped_gets_another_before_it_is_shown`, and `test_so_does_a_small_map`.
