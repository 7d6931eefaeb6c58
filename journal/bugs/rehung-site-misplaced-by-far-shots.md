# Far shots from one side calibrated a rehung site at wrong places

- **Found by** a model, while it mended another bug.
- **How it showed.** 25 arrays were rebooted and hung back facing any way. Shots then came only from 900 m off, in a sector of 35°. In 0.4.0 seven arrays ended `calibrated`, up to 149 m out.
- **Cause.** Probably that of [carried-off-and-rebooted](carried-off-and-rebooted.md): sounds that wrong headings had located by chance gave clocks and places.
- **Fix.** It had gone with that bug's, or with another of that time; which was not found. It does not return without the rule of three spots. In 18 worlds, with shots 500 to 1,200 m off in sectors of
  35° to 145°, no array ended over 2 m out. In the narrowest sector none is calibrated at all.
- **Test.** `tests/calibrate/test_map_evidence.py`: `test_far_shots_from_one_side_calibrate_no_array_of_a_rehung_site_at_a_wrong_place`.
