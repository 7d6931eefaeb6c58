# A district's first map was shown while it was still bent

- **Found by** `bench.districts`, on an uneven park with 8,100 ties.
- **How it showed.** 241 arrays were `calibrated` while 50 to 180 m out, for 8.5 s.
- **Cause.** The district was linked early, as a thin C round quiet ground, and the linker's map was 300 to 750 m out. The second pass still moved it by over 100 m, and it was shown with sigmas that know nothing of that.
- **Fix.** A large map is linked later. One that its last pass has reshaped by over 30 m gets another pass before it is shown. The same world then had no array wrongly calibrated.
- **Not covered.** Maps of under 1,200 arrays have no such check. The same bends of 55 and 150 m did no harm to a small map of 200 arrays, so none was added. Also, ties that fail by the patch still do not hold a map back.
- **Test.** `test_a_new_map_that_its_last_pass_has_reshaped_gets_another_before_it_is_shown`.
