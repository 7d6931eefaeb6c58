# Shots from one spot confirmed the headings of a site that had been rehung

- **Found by** an independent test of the answers (by a model).
- **How it showed.** All 30 arrays were hung back turned by 15° (one sigma), and then 170 shots came from one spot. 162 ellipses missed: 20 m out, with semi-majors of 13 m.
- **Cause.** The spot was located by stand-in clocks and doubted headings. Each array's clock and heading were then measured against that place, and so
  repeated its error with sharp sigmas. Any place for one spot fits some clocks and headings.
- **Fix.** Where most arrays round a sound lack clocks, a doubted array gets one only from three spots 120 m apart (`mending/resector.py`). None of the 170 misses now.
- **Cost.** Until other spots sound, those shots keep the stand-ins' ellipses, of 62 m, and the arrays stay `calibrating`. That is so after a mere power cut too, where they were 12 m.
  At a corner of the site (seed 5) stand-ins locate only 79 to 101 of 145, with ellipses of 700 to 800 m, and the rest stay owed. Before, all were located, and after rehanging 89 were over 50 m out and missed.
- **Wrong guess.** Asking about the array's own neighbours let rim arrays through. Theirs had not reported since the reboot, and so still seemed to have clocks.
- **Test.** `test_shots_from_one_spot_do_not_calibrate_a_site_that_has_been_rehung` in `tests/calibrate/test_reboots.py`.
